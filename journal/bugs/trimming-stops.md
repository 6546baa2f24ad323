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

**The second writer never connects.** This [cannot hold](../../docs/guarantees.md#what-cannot-hold). Making that user a viewer resumes trimming.

**Tests.** All in `snapshots::loose_ends`.

**What remains.** A record that counts, and names a blob that was never uploaded, waits for good. That takes changed code. Carrying it is not safe by the argument above, because a blob that is absent may also have been freed.
A fix must tell the two apart, for example by relays signing that they have not freed it. It was not built. The test is `a_board_is_trimmed_after_its_writer_named_a_blob_that_does_not_exist`.
