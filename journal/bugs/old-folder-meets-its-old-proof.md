# A folder from before a change of address passed for current

**Found by** a model tester, by reading.

**How it showed.** A copy that was restored with its old `node.toml` met the proof that it had left, and voted at once.

**Cause.** The proof is named after `listen.trunks`, so later runs wrote another.

**Fix.** A proof names its node, and a start voids that node's other proofs. The name stays, since 0.6 looks for it, and copies of a federation on one machine would otherwise call each other's disks old.

**Test.** `a_folder_from_before_a_change_of_address_does_not_pass_for_current`.
