# Every start stored saved blobs again

A model tester of 6dba9c2 found it, while testing data and storage. With three relays down, twenty one-byte commands turned an edit of 5 MB into 143 MB at each relay.

**Cause.** Receipts for chunks were not stored, so each start took them for unsent, and sealed them with new nonces that no relay could match.

**Fix.** The signers of each saved chunk are stored (`Table::Holders`), and those of an edit are read from its stored proof. The rule in [the large edit's entry](data-two-relays-large-edit.md) then holds across restarts.

**Test.** `space::restarts_neither_send_nor_store_again_what_two_relays_have_saved`. Without the fix 16 chunks became 89.

**What remains.** A restarted device that believes a third relay can sign still seals anew, which stores a copy. The test's first version showed that: it restarted 200 ms after the upload, when the relay knew of only two of its three full peers, and 16 chunks became 32. It now waits 2 s. Sealing the same bytes again, from a stored or derived nonce, would remove that copy, and was not tried.

**Cost.** One small row for each chunk between its second and third receipt, with no sync of its own.
