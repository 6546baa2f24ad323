# A snapshot that has raced a renewal gives a newcomer deleted text

**Found by** seed 95022494 at commit 62f503c5, and traced by a model tester. It is open, and has no script yet. That sweep of 30,000 seeds had six failures, with [two](used-link-code-ends-a-renewal-wait.md) [other](overwrite-during-a-rebuild.md) causes.

**How it showed.** The newcomer "was given text that was deleted before it joined", with no liar, though the renewal was confirmed before the add.

**Cause.** The system is wrong. The text is record 25 of relay 0's log, and its deletion is record 26. Another writer begins a snapshot at 15,311 ms, when its relay has 25 records of that log and 28 of relay 2's.
The founder begins its renewal at 15,372, when its relay has 26 and 27. Each confirms the other's. Neither includes the other, so both stand, and relays offer both.
The founder takes its residue for covered and signs the add. The newcomer loads both snapshots and merges no edit, so the text comes from the other writer's.
Traces do not show what a notice covers. That is inferred from those heads, and from the newcomer's start at 26 and 28.

**Where the fix belongs.** In `Residue` and `Renewing::prepare_share`, which are content with one confirmed snapshot that covers the deletion. The residue should last until every standing snapshot covers it, so that another renewal replaces both.
One that is confirmed only after the add also needs relays to keep it from the newcomer, in `space/history.rs`. Record 28 seems to be only a notice, so comparing snapshots by their edits would cure this seed, but not two that differ in an edit.

**A script** would have two writers at different relays fold at once, of which one lacks a deletion and the other lacks some other record, and then add a guest.
