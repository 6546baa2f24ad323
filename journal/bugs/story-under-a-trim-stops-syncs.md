# A liar's short story under the others' trim stops every sync

**Open.** Found by seed 97000261, the one failure in 1,000 seeds after [a related fix](mark-outlives-its-logs.md). It also fails without that fix, and the board has no retired log.

**The trace.** Relay 1 lies. Its log has a long story of 24 records, and a short one of 6 that only relay 2 took.

| Relay | Its witness names | Trimmed to |
|---|---|---|
| 0, 3 and 4 | The long story | 22 at relays 0 and 3 |
| 1, the liar | Both | 22 in the long story |
| 2, honest | Both | 4 in the short story |

Device 0 left the liar at 60.6 s, and then went back and forth between relays 0 and 3. It had all in reach, and named no claimant. Relay 0 pulled from the liar every second or two, was sent the short story from its start, and never named it in a witness.

**Cause, from reading the code.** Position 6 lies in the confirmed part of the long story, so the device can neither match nor refute that head. The log is not trimmed whole, so the [rule for unmatched witnesses](../one-tracker-for-witnesses.md#options-and-wrong-guesses) does not excuse it. Two such witnesses leave three that count, and a sync needs four.
We did not trace why the three relays never take the whole story. We suspect that the rule made this a regression, and did not try release 0.5.0.

**Ways out, none tried.** Relays could graft the story from relay 2, or the device could move to a relay whose witness it cannot match. Excusing the witness would bring back seed 77007277, in which such a head was a saved edit.

**Test.** `a_story_that_ends_under_the_others_trim_holds_up_no_sync` is expected to fail. It ends in the same state, with the short story whole at the liar and one peer only.
It fixes the way in which its group is founded, because with `TESSELLATE_SIM_FOUND_ALONE` the three relays did not all trim again within 60 s. That was not traced.
