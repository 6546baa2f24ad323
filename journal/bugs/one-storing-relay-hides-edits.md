# Where only one relay could store, two kinds of edit were not passed on

**Found by** a model tester, on 0.4.0 too. **The second is open.**

| How it showed | Cause | State |
|---|---|---|
| With four full disks, a reader saw the first `board set` and no later one. | A device that restarts sends its new edits only after the old ones are saved, unless nothing can be. It counted full relays among those that could save. | Fixed. It counts the relays that have room. |
| With four relays down, a large edit hid itself and its author's later edits. | Its record waits until its blob is saved, so that no saved record names a blob that may be lost. | Open, and no fix has been tried. Sending it early would have to keep relays from signing for it. |

**Tests.** `a_writer_that_restarts_is_still_seen_at_the_one_relay_that_has_room` failed before the fix. `one_relay_passes_on_edits_behind_a_large_one` is expected to fail.
