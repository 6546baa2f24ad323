# Trimming stopped for good

The list of known bugs had three such boards, from a seed and from reading the code. Each would end at its quota.

**An edit builds on one that never comes.** Snapshots waited for a whole state. Any editor could also cause that with a reference to an id that does not exist.
The wait dates from when a library wrote the snapshot. The board's own merge keeps such blocks, and `updates_in_any_order_and_grouping_give_one_state_and_one_document` already folded states with gaps.
A device now waits only until doubtful records have been searched for what is missing, and while a gap leaves it unable to tell whether two copies are rivals.

**A removed writer's large edit stays pending.** A snapshot carries waiting records, but not their blobs. If another snapshot had merged the record and freed the blob, and this one replaced it, the edit would be lost. So none was taken.
Now it is carried once no confirmed snapshot can have merged it. That would have needed three relays to hold it before the removal, of which one may lie. So the relays that vouch for it and those that have not been heard must be at most one. The confirming writer judges that for itself.

- Putting the blob's content in the snapshot would need no such argument, but a new format, and a download of an edit that does not count.
- Counting fences did not do, since those that do not cover the record are pruned. Routine rounds of witnesses ask only three relays, so a question for a snapshot now asks all five if such a record waits.
- The tests found another bug. A writer that had merged such a record and taken it back still listed its blob as spent, so nobody confirmed its snapshots. A sole writer would have freed the blob.

**A record names a blob that was never uploaded.** That takes changed code. The record counts, so the argument above does not apply. But a relay that has freed a blob bears no witness to it.
So once its author may not write and all five relays have signed that they lack the blob, no snapshot has merged the record, and it is carried. So is whatever waits behind it, or behind a gap in that author's stream.

- Four relays would not do, since the fifth and a liar may be the two that saved it.
- Letting readers skip the record would split the board if the blob then appeared.
- A lying relay could keep the blob for the author, and bring it out while two snapshots race. That was [fixed later](withheld-blob-between-two-snapshots.md).

**The second writer never connects.** This [cannot hold](../../docs/guarantees.md#what-cannot-hold). Making that user a viewer resumes trimming.

**Tests.** All in `snapshots::loose_ends`.
