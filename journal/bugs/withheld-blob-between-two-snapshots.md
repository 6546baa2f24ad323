# A withheld blob that appeared between two snapshots was lost to newcomers

**Found by** the developers, who argued it when they [let snapshots carry such a record](trimming-stops.md). A script then showed it at the first try. It takes a lying relay, so it has not been shown on the real programs.

**How it showed.** A removed writer's edit named a blob that all five relays denied having. The liar then gave the blob to two writers, who made and confirmed a snapshot with the edit.
Two others made one a second later, which carried the record unmerged. Relays kept only the later one. Newcomers never got the edit and were never synced, while two members showed it.

**Cause.** Relays took a snapshot to include another if it covered all of the other's records. But a covered record may only be carried, and its content is then in a blob that the other snapshot frees.

**Fix.** A notice names the places of the records that its snapshot carries without their blobs, and the confirming writer checks that list. A snapshot does not replace one that covers such a place without awaiting it.
Both then stand, a reader that lacks the blob loads both, and the next snapshot replaces them.

The places travel after the covered heads, as heads with no hash. A notice with none has the bytes that it always had, so no signature, endorsement or stored row changes.

| Other option | Why not |
|---|---|
| Name the awaited blobs, and have relays keep those | In the script no honest relay ever has the blob. The earlier snapshot is the only copy. |
| Compare the two notices' lists of freed blobs | A notice has only the last 1,024, and old boards' lists differ for other reasons. |
| Each confirming writer looks for the other snapshot's notice | Both must wait for four relays, and a proposal that nobody confirms would block the other kind for good. |
| Carry any record whose blob is missing, now that it is safe | Each download in progress would leave a snapshot standing, and a board has room for eight. |

**Cost.** A notice grows by 42 to 47 bytes for each such record, which is nearly always none. A board with more than 512 of them gets no snapshot.
A snapshot that an earlier build of 0.5 made with such a record stays until that record is merged. Release 0.4 made none.

**Test.** `a_snapshot_that_awaits_a_blob_does_not_displace_one_that_has_merged_it` in `crates/sim/tests/edits/snapshots/withheld_blobs.rs`.
