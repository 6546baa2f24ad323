# A device kept too few epochs for two relays that had missed them

**Found by** a model tester of [the fix for edits in an epoch that relays lack](record-saved-in-epoch-relays-lack.md). Another found the case of five restored relays.

**How it showed.** At two relays, only the node that owns the group was down for 20 changes. Then only those two relays were up. An edit was saved there, and another member could not read it until a third relay returned.
The same happened after 256 changes with whole relays down, which the guarantees listed as impossible without a proof. A newcomer could save nothing there if they had missed over 16.

**Cause.** The device guessed from its gateway's list of relays in reach whether two lacked an epoch, and kept a fixed number either way.

**Fix.** It no longer guesses.

- A device keeps each epoch until four relays have signed that they hold it, so any two include one that does (`kept_epochs.rs`). It asks once for 32 epochs.
- A relay notes the first epoch that four are not known to hold. While two are out of touch it names that to a newcomer, which fetches from there.
- If the epochs take more than one request, edits wait for all but the last. A relay that does not take them holds edits up for 2 s.
- A device may lack epochs that a relay with a majority in reach needs, as after all five were restored from old backups. Its edits and syncs then wait, where they used to be called saved.

| Option | Why not |
|---|---|
| Always keep 256 | It is still a fixed number, and each group's store grows for nothing. |
| Take the voters of later certificates for holders | The nearest three win every race, so a fourth is seldom seen. |
| Take the own relay's word of who holds an epoch | One liar could have the device drop them. |
| A newcomer fetches all epochs during such an outage | That is up to 90 days of a large group's epochs for each, when relays can least afford it. |
| Relays sign for no edit whose epoch they lack | Every receipt would then race the epoch, and a lone relay would stop passing edits on. |

**Wrong guess.** The first version forgot with each session that its relay lacked epochs. After a move a device seals before the new relay has named its epoch, so the edit was saved at the second relay that it tried.
That haste remains for a device that had a majority moments ago and has met no such relay yet. It carries the epochs a round trip after the edit.
We tried to have an edit saved in that gap, by dropping the two relays' heads for 30 s, and it was not. `a_device_that_has_just_had_a_majority_carries_epochs_to_two_stale_relays_ahead_of_its_edit` plays that.

**Tests.** `crates/sim/tests/edits/stale_relays.rs`, and `an_edit_is_saved_only_if_its_author_can_hand_back_the_epochs_that_lead_to_its_key`.

**Cost.** A device stores 16 to 48 epochs of a group in place of 16, and all of those from an outage of two relays. It checks four more signatures for 32 epochs. A relay writes and deletes one small row for each epoch.
