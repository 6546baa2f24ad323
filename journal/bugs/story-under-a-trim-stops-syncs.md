# A liar's short story under the others' trim stops every sync

Found by seed 97000261, the one failure in 1,000 seeds after [a related fix](mark-outlives-its-logs.md). It also fails without that fix, and the board has no retired log.

**The trace.** Relay 1 lies. Its log has a long story of 24 records, and a short one of 6 that only relay 2 took.

| Relay | Its witness names | Trimmed to |
|---|---|---|
| 0, 3 and 4 | The long story | 22 at relays 0 and 3 |
| 1, the liar | Both | 22 in the long story |
| 2, honest | Both | 4 in the short story |

Device 0 left the liar at 60.6 s, and then went back and forth between relays 0 and 3. It had all in reach, and named no claimant. Relay 0 pulled from the liar every second or two, was sent the short story from its start, and never named it in a witness.

**Cause, from reading the code.** Position 6 lies in the confirmed part of the long story, so the device can neither match nor refute that head. The log is not trimmed whole, so the [rule for unmatched witnesses](../one-tracker-for-witnesses.md#options-and-wrong-guesses) does not excuse it. Two such witnesses leave three that count, and a sync needs four.
The three relays never took the short story because they thought that they had it. Relay 2 held it under the log's own name, and a head in a trimmed part was matched by name alone. A saved edit in it would have stayed at the liar and one relay.

**Fix.** The name no longer counts once the peer holds this relay's log under another name. The short story is then pulled and grafted. Distrusting the name whenever a peer has any branch was rejected: a peer that is merely behind would have each of its heads copied as a story.
Excusing the witness would bring back seed 77007277, in which such a head was a saved edit.

**The mirror case.** Seed 95090071 looked the same and was not. Two relays had trimmed a long story, and so held its first record again as a log of its own. The other three found that record inside the long story and copied nothing.
A device at those three had forgotten its hash, and went round them for a minute. It now visits one of the relays whose witnesses it cannot match, if there are two, since one of them is honest. It reads the short log there and can match it from then on.
Having relays copy such a log was rejected, since it would loosen the bound on how many logs a liar can cause.

**Tests.** `a_reader_goes_to_relays_whose_story_it_cannot_match_elsewhere` has the mirror case, and `a_story_that_ends_under_the_others_trim_holds_up_no_sync` the first.
That script first reached its state only by luck, since a relay that has seen the short story listed does not trim. It now hides the listing as well as the records.
