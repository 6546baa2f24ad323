# An upgraded reader builds on a blob that no relay in reach has

**Found by** a model tester, who tried to break the [fix for large edits](large-edit-outruns-its-blob.md) with stores of 0.4.0. It showed in 3 of 3 runs on the real programs.

**How it showed.** Under 0.4.0, two relays saved a large edit, and Bob read it. Both stopped, everything was upgraded, and the other three started. Bob overwrote the large value, and his edit was saved.
Another member's board was then synced without it. Nothing is lost unless both relays lose their disks, since the edit shows when either returns.

**Cause.** Release 0.4.0 deletes a blob when it merges the edit. Only a merge by 0.5 keeps the blob and notes that it may be scarce (`blob::keep_while_scarce`), so nothing holds back Bob's edit.

The same held for a blob of 0.4.0's kind that 0.5 merged, since only its author can send chunks under such an id.

**Fix.** The wrong answer is the reader's, and it had a [wider cause](majority-edit-behind-scarce-blob.md). A board is no longer synced while an edit waits for a blob that a missing relay may hold.
Bob's edit is rightly called saved, since release 0.4.0 sent a large edit's record only once two relays had its blob.

**A fix that we took back** ([patch](upgraded-reader-builds-on-lost-blob.patch)). Before that cause was known, we fixed the writer. The migration marked each board that had merged a large edit. Until four relays had answered, own edits there were saved only together with the whole board.
The tester's script passed with Bob's edit shown, and with four relays nothing was uploaded. But a second tester upgraded six writers of a 1 MB board with three relays and a quota of 4 MB.
Each uploaded the board, four of six one-word edits were refused, and edits stayed refused for 50 to 125 s after all five were back. The reader's rule needs no special case, so we removed this one.

| Other option | Why not |
|---|---|
| Upload the blobs again | The chunks are gone, and their ids bind the author. |
| Ask witnesses about each blob | The number of chunks is gone too, and no relay answers for a blob that it has freed. Each first edit would wait for a timeout. |
| Look only at merged records that few relays hold | Another reader may have handed the record to three relays, without the blob. |

**Cost.** The board is not synced until one of the two relays is back. The changelog tells operators to let the relays catch up before they upgrade, which avoids that wait.

**Test.** `no_sync_lacks_an_edit_that_builds_on_a_large_one_read_before_the_upgrade` in `crates/sim/tests/edits/synced.rs`.
