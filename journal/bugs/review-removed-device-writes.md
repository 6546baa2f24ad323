# A removed viewer could write to the board

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** She handed in a padded proof about her own inbox until the group was over its quota.

**Cause.** A proof needed only a past seat and two receipts for anything.

**Fix.** Only a device that has lost the right to write may hand one in, up to 1 MiB for each board at each relay. That is about 2,500 proofs. Relays' pledges show the same edits as saved.

**What is not checked.** A proof names records by their digests, and a relay has no index of those. So it cannot tell that they are the device's own, or the board's. Readers ignore a digest that names nothing.

**Test.** In `crates/relay/tests/hostile`: `a_removed_viewer_hands_in_no_proof` and `a_removed_writer_hands_in_only_so_many_proofs`.

**Cost.** One small row for each removed device that hands in a proof.
