# A writer that signed twice split boards

**Found by** the developers, and listed among the device's limits. It takes a writer with changed code, or two documents that share a Yjs client id.

**How it showed.** The writer sent two edits with one number through two relays. Each member merged the one that it read first and dropped the other as a repeat. Two updates with the same Yjs ids did the same under any numbers.
Boards differed for good, and those writers no longer confirmed each other's snapshots.

**Cause.** In two places the first copy won, and members read logs in different orders.

**Fix.** It has three parts, and each is needed.

1. A repeat is opened, and dropped only if the board has all that it says (`replica/repeats.rs`). Any other waits and counts like a new record, so a removed writer's is judged by the fences.
2. Between copies of an id, the merge chooses by what they say, id by id (`document/copies.rs`). So the order of updates and their grouping do not matter.
3. A member that finds such rivals reads the board afresh from the newest snapshot, and drops no deleted content until a snapshot includes both (`board/dispute.rs`).

The third part is there because dropping is not reversible. The copy that loses may have overwritten a value, and a member or a snapshot may have dropped that value already.
We could find no rule that is blind to what was dropped, so members instead start from the same snapshot and the same records.

| Option | Why not |
|---|---|
| Void both copies | Yjs drops whatever is inserted next to a collected item, so honest edits would go too. A value that a copy had overwritten would still be gone only on some devices. |
| Keep both copies as deleted items, under made-up ids | A member that has collected one cannot tell where it was, and each later item would have two places. |
| Choose by the place in the logs | Each id's place would have to be stored, and an author holds its own edits before they have one. |
| Order whole updates by their bytes | An author holds its edits both alone and merged, and others only merged. |
| Let an honest writer publish a ruling | Viewers would differ until one came online, and two rulings would need a rule of their own. |

Choosing by content has one danger that "the first wins" had not. An app that uses a client id again could displace what its earlier session wrote. An open board therefore refuses such an edit, which used to be saved and never shown.

A copy that says "collected" hides its place, so it is a rival only if the other copy lies in no deleted type. Honest documents send such copies all the time.

**Limits.** Copies that differ only in spelling are no rivals, because releases up to 0.3 stored what their library wrote. That covers the order of keys, the last digits of a number in an attribute, and U+FFFD for half of a pair.

**A fault in the fix.** Seeds 6432119 and 6432152 at 5edd6ba showed a newcomer that read its board afresh every 3 s for ever, after the writer had been removed. Its first record counted only once the witnesses had agreed, and was then taken for one that might be recalled until their next round.
So the rivals were sifted after the sync, which had meanwhile ended the dispute. A record that is not kept is now final at once. `a_newcomer_reads_a_removed_writers_rivals_before_it_is_synced_and_then_rests` shows it.

**A second fault.** A copy that had lost in a snapshot [won when it was read again](../reading-afresh.md#what-a-snapshot-covers-may-be-read-again).

**A writer that is added again.** A removed writer's record also counts if its author is added again and goes on with the stream. A member that read a second version first took it for that reason, and one that had the first judged it by the fences alone.
The same rule lapsed at a second removal, so a newcomer then lacked the whole stream, its saved edits included. Counting every such record would let the writer add more after that removal.
So both kinds are now judged as if they were sealed in the author's latest spell as a writer (`replica/former_writers.rs`). During it they count once a majority holds them, and afterwards by its fences, which then cover them.

**Tests.** `crates/sim/tests/edits/signing_twice.rs`, and `rival_copies_make_the_same_board_in_any_order_and_grouping` in `crates/fuzz/tests/update_sequences.rs`. `honest_updates_and_copies_are_never_taken_for_rivals_or_refused` shows the other side. In an eighth of the seeds, writers sign twice at random.
Two of the first 2,000 seeds failed in the simulator's own check, which took a forged record that a copy of the forger handed in for one that it had just sealed.

**Cost.** A device makes one pass over its board when an update repeats ids that it holds, as after a snapshot or an edit that is published again. Repeated records take three passes for all of them together, at most once
in each round of witnesses. Own echoes, and repeats of the last 1,024 records, take none. After real rivals each member downloads the board about twice, and its store grows until the next snapshot.
