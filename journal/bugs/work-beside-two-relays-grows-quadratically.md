# After long work beside two relays, a device took many seconds to start

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** With 15,000 edits that waited for a third receipt, a start took 3.4 s, and with 30,000 it took 13.9 s.

**Cause.** Loading each stored proof walked the whole outbox three times. A question about the latest edit's state walked it from the oldest.

**Fix.** A proof finds its entries by binary search, and the other passes run once. The ledger starts at the first unsaved entry, and an edit's state is looked for from the newest.

**Test.** `loading_a_proof_for_each_of_many_edits_is_quick`, in `crates/device/src/outbox/receipts.rs`.

**Cost.** None.
