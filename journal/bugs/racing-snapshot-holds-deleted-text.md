# A snapshot that has raced a renewal gives a newcomer deleted text

**Found by** seed 95022494 at commit 62f503c5, and traced by a model tester. Seeds 95044669 and 95073657 are alike. That sweep of 30,000 seeds had six failures, with [two](used-link-code-ends-a-renewal-wait.md) [other](overwrite-during-a-rebuild.md) causes.

**How it showed.** The newcomer "was given text that was deleted before it joined", with no liar, though the renewal was confirmed before the add.

**Cause.** The system is wrong. The text is record 25 of relay 0's log, and its deletion is record 26. Another writer begins a snapshot at 15,311 ms, when its relay has 25 records of that log and 28 of relay 2's.
The founder begins its renewal at 15,372, when its relay has 26 and 27. Each confirms the other's. Neither includes the other, so both stand, and relays offer both.
The founder takes its residue for covered and signs the add. The newcomer loads both snapshots and merges no edit, so the text comes from the other writer's.
Traces do not show what a notice covers. That is inferred from those heads, and from the newcomer's start at 26 and 28.

**Fix.** Devices [keep account of every snapshot](../what-a-share-waits-for.md) that no confirmed one includes. The three seeds then passed. The script is `a_snapshot_that_races_the_renewal_gives_a_guest_no_deleted_text`, and the planted bug is `stale-snapshot-is-no-residue`.

A second script has the rival confirmed behind a lagging relay: `nor_does_one_that_is_confirmed_at_a_relay_which_has_not_heard_of_the_renewal`.
