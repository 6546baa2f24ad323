# Restored relays erased a group that its owner had brought back

**Found by** a model tester of 0.8.0, on the real programs.

**How it showed.** An owned group was deleted on day 0, backed up on day 27 and then brought back. All five relays were restored on day 32, and erased it within seconds. The owner handed the undeletion back, and got an empty board.

**Cause.** A lapse waited only until the node had all that three peers had. After a restore those peers have forgotten the same epochs.

**Fix.** A node lapses no group unless it is sure that the relays have not all been restored in the last 90 days, which is how long devices can hand epochs back. That also covers a node which such relays have filled, and one whose recovery has yet to end.

We then went through everything else that relays erase by a date.

| What | After a restore |
|---|---|
| What a trim retains | It was erased at once, although the objections that came after the backups were lost. Its day now begins again. Objections are not handed back as epochs are: a device that audits the board makes a new one. Holding it for 90 days would have kept that much of every board that was in use. |
| Old epochs | They go only when a group gains an epoch, behind a checkpoint from which everyone can start. |
| A bucket's objects that no row names | They are from after the backups, and useless without their rows. Writers upload them again. |
| What a removed device was last sent, and allowances | Nobody's work is in them. |

**Cost.** A reboot of four or five relays together looks like a restore. Deleted groups then stay for up to 90 days more, and trimmed records for up to a day more.

**Tests.** `relays_that_are_restored_after_the_thirty_days_erase_no_group_that_was_brought_back` and `the_day_for_objections_begins_again_when_all_relays_are_restored`.
