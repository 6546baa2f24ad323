# With three full relays, `board set` exited with 3 for an edit that was saved

**Found by** a model tester of the fixes for space, before any release had it.

**Cause.** `board set` had just learnt to [read the board first](clients-set-on-stale-board-loses.md). It made do with its own relay's copy only when it was cut off. Full relays are in reach, and yet bear no witness.

**Fix.** The command also makes do with that copy once half its remaining time has passed with no sync. That covers relays that are being refilled too, which counting the full ones would not.

**Cost.** Such a command takes half its timeout, much as in 0.4.0.

**Test.** `an_edit_is_confirmed_while_three_relays_are_full`, in `crates/tessellate/tests/end_to_end/availability.rs`.

The audit in CI had failed for the same reason, with two relays down and a third on an empty disk: no team saved an edit. It passes with the fix.

## The price of that fix

A model tester showed it. With three relays full and the other two paused for 16 s, 13 of 28 commands exited with 0 and left the older value, as in 0.4.0.
The command had read a full relay, and its edit was then saved by the two that held the older value.

**Fix.** A command that could not sync reads again once its edit is saved, and repeats the edit if it has lost. That read, `has_all_in_reach`, needs no majority.
It ends when two or more relays have borne witness, stragglers have had their usual 0.7 s, and no witness holds anything unread. If fewer than two answer, it ends with the round.
Catching up with the own relay would have mended the tester's case, but not one in which only the other signer has the older value.

**Test.** `an_edit_replaces_an_older_value_that_only_the_relays_which_save_it_hold`, in `crates/tessellate/tests/end_to_end/unsaved_work.rs`. The older value has the highest client id, so the test fails every time without the fix.

**Cost.** Without a majority, one more subscription and round of witnesses, and up to 0.7 s beside a relay that is being refilled. The second wait for a sync, a quarter of the timeout, is gone.
If one of only two or three relays in reach lies about what it holds, the command exits with 3 although its edit is saved.

**What is left** is a value that no relay in reach has at any time. The [guarantees](../../docs/guarantees.md#what-cannot-hold) list it. We considered client ids that rise with the clock, since Yjs lets the higher id win.
Of their 53 bits, whole seconds would leave 22 to chance. Twenty commands that start in one second would then share an id once in 22,000 times, against once in 23 million now, and that splits a board for good. It would also rest on every device's clock. We did not build it.
