# A reader found no way from a snapshot into a log

In each case a relay had lied, and a reader then fetched one useless page for ever, or started a story again and again. The seeds are those of c82da240. The tests are in `tests/edits/entrances.rs` and `grafts.rs`.

| Seeds | Cause | Fix |
|---|---|---|
| 160030430, 160031968, 160043653, 160058771, 160063186 | The log began at one of the snapshot's heads. But a shorter story of the snapshot had its name, and a log was entered at its start only if its name was free. | Any log that the likeliest names leave short is entered at its start. |
| 160007152 | A branch began at the head of a snapshot that was no longer on offer. It passed a head of the newer one, which only the relay could know. | The relay moves such a start on to that head, as it did for grafts. |
| 160017275 | A snapshot's heads lacked an honest log that its list of retired logs had. Relays went by the list, and readers by the heads. A writer makes such a snapshot when a lie has sent it back to that log's start. | Readers and folds go by both. |
| 160080846 | A graft began at the head of a retired log, which no notice names. The reader took it for rootless, heard from its relay that it was not, and started again. | After such a skip it loads the snapshots that have marks. A head that matches roots the graft. |
| 160034043 | Two relays had different bases for a rootless graft. The round that showed the better one also failed, so the reader left before it could read there, and got the worse base again. | That first failure is not held against the relay. `a_reader_stays_at_the_first_relay_that_has_more_of_a_rootless_graft` |
| 170022249 at 9929dda2 | The same with a retired log that a liar had made the reader unread. It went back and forth between the liar and honest relays. | The same. `a_reader_stays_at_the_relay_where_it_gets_back_a_retired_log` |

**After 0.6.0.** A relay can have trimmed a story under a snapshot that has since given way to one of another story. No snapshot then ends where that story begins, and only a graft could be entered without one. Seed 181024018 at 230106d0 met this too.
Now any story of a forked log is entered as [rootless](made-up-graft-hides-a-saved-edit.md) if the snapshot leaves it short. That gives a liar nothing that a made-up graft did not: the start proves nothing to a witness that still has it, and no fold covers it. Witnesses already named such starts.
The test is `a_newcomer_syncs_at_a_relay_whose_own_story_no_snapshot_leads_into`.

**Still open.** In seed 178003415 at 2f94b4f7, writers read a liar's story under the name of another of its logs. An honest relay's log of that name is shorter, so it hides all of it, and no snapshot leads there.

**Wrong guesses.** The second fix alone moved the stall to the story with the log's own name: the reader gave that name's head to the branch, whose start now matched. So a name is also the last resort.
Having the relay move every story's start was rejected, since no objector could then read from before the newest snapshot.

Five of the first scripts passed without their fixes. A reader that is stuck goes to another relay, so a script must pin it. The last case needs a relay that has lately failed the reader. The first case's script came from a random search over stories, moves and snapshots, which was then shrunk.
