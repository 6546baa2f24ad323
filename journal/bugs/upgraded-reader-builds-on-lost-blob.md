# An upgraded reader builds on a blob that no relay in reach has

**Found by** a model tester, who tried to break the [fix for large edits](large-edit-outruns-its-blob.md) with stores of 0.4.0. It showed in 3 of 3 runs on the real programs.

**How it showed.** Under 0.4.0, two relays saved a large edit, and Bob read it. Both stopped, everything was upgraded, and the other three started. Bob overwrote the large value, and his edit was saved.
Another member's board was then synced without it. Nothing is lost unless both relays lose their disks, since the edit shows when either returns.

**Cause.** Release 0.4.0 deletes a blob when it merges the edit. Only a merge by 0.5 keeps the blob and notes that it may be scarce (`blob::keep_while_scarce`), so nothing holds back Bob's edit.

The same held for a blob of 0.4.0's kind that 0.5 merged, since only its author can send chunks under such an id.

**Fix** (`board/old_blobs.rs`). The migration marks each board that has merged a large edit or the removal of an attachment, which a store does not tell apart. Merging an old blob does so too.
Release 0.4.0 sent such a record only once two relays had the blob, so one of any four has it. The first round of witnesses with four answers therefore takes the mark off.
Until then own edits are not called saved. If no fourth comes, the device publishes the whole board as one edit, and they are saved with that.

We had first given up, because we thought that it took a question about each blob.

| Other option | Why not |
|---|---|
| Upload the blobs again | The chunks are gone, and their ids bind the author. |
| Ask witnesses about each blob | The number of chunks is gone too, and no relay answers for a blob that it has freed. Each first edit would wait for a timeout. |
| Look only at merged records that few relays hold | Another reader may have handed the record to three relays, without the blob. |
| Always publish the board before the first edit | Every writer would upload every board. |
| Publish after 2 s without a fourth answer | We had that first. After an upgrade all devices sync at once, and slow answers would have added their boards to the load. It now waits 20 s while four relays are in reach. |

**Cost.** On a marked board, the first edit after the upgrade is saved only once the board is synced. With fewer than four relays it waits 2 s and for one upload of the board, once for each writer.

**Tests.** `an_edit_that_builds_on_a_large_one_read_before_the_upgrade_is_saved_only_where_the_blob_is_too` and `an_upgraded_board_is_published_again_only_without_a_fourth_relay_and_only_once` in `crates/sim/tests/edits/synced.rs`.
The tester's script passes with real stores of 0.4.0.
