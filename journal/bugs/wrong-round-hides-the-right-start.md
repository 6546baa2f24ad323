# A wrong round kept later rounds from the right snapshot

**Found by** seed 5 of the runs with wrong snapshots, once devices objected by themselves.

**How it showed.** A saved edit was lost for good, although members objected seven times within the day.

**Cause.** Relays erase at different times, and one that has been filled keeps up to a day more. A faulty writer answered an objection at such a relay, from the first record. That round left every earlier snapshot behind, the right one too.
The other relays had only that right snapshot to start from, but writers preferred any that no round had left behind. So each later round started from a wrong one.

**Fix.** A round starts from the snapshot at which the relay's records begin, whether or not another round has left it behind. The preference had a purpose: once a right round's start is erased, the wrong snapshot is the earliest.
A device cannot tell the two cases apart, since they differ only in whether the erasure came before the round or after it. The relay can, so it frees the snapshots that are left behind when it erases.
For a writer who joined later, the records may only be hidden, so it proposes no such start.

| Option | Verdict |
|---|---|
| Only the newest round leaves anything behind | It passed the seed. But the first objection still mends nothing, and two objections to a right round bring the old mistake back. |
| Everyone takes the earliest start | A newcomer then read the wrong snapshot, since that was the first that it could see. |
| The relay says which round was the newest when it last erased | It is exact, and needs a new field in a row and on the wire. |
| The relay frees those snapshots | Chosen. |

**Cost.** An erasure reads the board's list of snapshots. A relay of 0.6 frees nothing, so an objection in the hours after it has erased a right round's start can bring the old mistake back.

**Test.** `a_round_starts_from_the_right_snapshot_that_a_wrong_round_has_left_behind` and `none_starts_from_the_wrong_snapshot_once_the_right_rounds_start_is_erased`, in `crates/sim/tests/edits/trimmed/further_rounds.rs`.

**Further seeds.** After the fixes, seeds 209 and 391 were the only ones from 200 to 399 to fail. In both, a viewer had objected to three rounds by itself, so the answer to its fourth objection was due after 210 s. The run skips two days after 120 s, in which no writer can answer. Both pass if it waits for 240 s. The test is unchanged, so a change of timing can make one of its 16 seeds fail that way.
