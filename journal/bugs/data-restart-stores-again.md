# Every start stored saved blobs again

A model tester of 6dba9c2 found it, while testing data and storage. With three relays down, twenty one-byte commands turned an edit of 5 MB into 143 MB at each relay.

**Cause.** Receipts for chunks were not stored, so each start took them for unsent, and sealed them with new nonces that no relay could match.

**Fix.** The signers of each saved chunk are stored (`Table::Holders`), and those of an edit are read from its stored proof. The rule in [the large edit's entry](data-two-relays-large-edit.md) then holds across restarts.

**Test.** `space::restarts_neither_send_nor_store_again_what_two_relays_have_saved`. Without the fix 16 chunks became 89.

**The first fix was not enough.** A restarted device that believed a third relay could sign still sealed anew. The test's first version showed that: it restarted 200 ms after the upload, when the relay knew of only two of its three full peers, and 16 chunks became 32. That test now waits 2 s, and `space::a_restart_stores_no_copy_while_a_third_receipt_is_only_late` covers the other case. A saved chunk's nonce and tag are stored too, and the same bytes are sealed again. They leave only if the tag matches, so no nonce serves two messages. Deriving every nonce from the plaintext would have hashed each chunk once more.

**Small edits.** A stamp for each would cost a second row for every keystroke. So an edit gets one only while its relay is alone, which is when unsaved edits pile up. Edits that were sent as one record share a stamp, and are merged the same way after a restart.
`one_relay_stores_half_a_minutes_edits_once_although_their_author_restarts` shows that.
At first the stamps also kept edits apart at a relay that had never been sent them, so a backlog went there keystroke by keystroke. Two viewer tests of `overlaps.rs` rely on a merged record there, and failed. A stamp now names its relays, and only those are spared the merged copy.
`one_relay_stores_an_unsaved_edit_once_although_its_author_restarts` seemed to show a fault after only 5 s, but the further record was another device's key packages. It now counts the board's records.

**Without a stamp.** [A patch](data-restart-stores-again.patch) makes an edit's nonce a keyed hash of the edit, so that it is the same record after a restart. It takes no row, and makes the test below pass. Several edits are still merged into a new record.
It is not in. With it `a_board_that_only_has_short_visits_is_trimmed` trimmed 27 records where it wants 50, and an editor in `after_all_relays_were_gone` waited 3 s. The second no longer fails with it.
We have since traced the first, whose limit is met only thanks to this bug. Without the patch its 100 edits are 201 records, of which two snapshots trim 91. With the patch they are 101, and one snapshot trims 27. So a device that ends before its third receipt stores every edit twice.
The patch needs that script to be replaced, and it changes how nonces are chosen. Nobody was left to review either, and the bug costs only disk, so it stays out.

**What remains.** Such chunks still go up again. Unsaved work is stored again after a new epoch, since it must be sealed under the new key. So is a small edit whose author restarts before receipts that could have come. `relays_store_an_edit_once_whose_author_restarts_before_its_receipts` is expected to fail. The copies go with the next trim.

**Cost.** One small row for each chunk between its second and third receipt, with no sync of its own.
