# An upgraded reader builds on a blob that no relay in reach has

This bug is open.

**Found by** a model tester, who tried to break the [fix for large edits](large-edit-outruns-its-blob.md) with stores of 0.4.0. It showed in 3 of 3 runs on the real programs.

**How it showed.** Under 0.4.0, two relays saved a large edit, and Bob read it. Both stopped, everything was upgraded, and the other three started. Bob overwrote the large value, and his edit was saved.
Another member's board was then synced without it. Nothing is lost unless both relays lose their disks, since the edit shows when either returns.

**Cause.** Release 0.4.0 deletes a blob when it merges the edit. Only a merge by 0.5 keeps the blob and notes that it may be scarce (`blob::keep_while_scarce`), so nothing holds back Bob's edit.

**Why it is not fixed.** We reproduced it in the simulator, and weighed these options by reading the code. We built none of them, since none is small enough to be safe just before a release.

| Option | Why not |
|---|---|
| Mark the blobs as scarce when the store is migrated, and upload them again | The chunks are gone. An id of 0.4.0's kind has no name under which another writer could upload it either (`blob::name_of`). |
| Mark them, and only wait for two witnesses | The writer could save nothing on that board while the two relays are down, and never again if they are lost. Witnesses cannot be judged without the number of chunks, which is gone too. |
| Publish the whole board again before the first edit after the upgrade | Every writer would upload every board, also where all five relays have everything. |
| Do that only if a board's blob is denied | This is the one to try. It needs a list of the blobs that an old store has merged, and the first edit must wait for the answers. |

The changelog tells operators to let the relays catch up before they upgrade, which avoids the case.

**Test.** `an_edit_that_builds_on_a_large_one_read_before_the_upgrade_is_saved_only_where_the_blob_is_too` in `crates/sim/tests/edits/synced.rs` is expected to fail. It deletes the rows that 0.4.0 would not have kept.
