# One flipped bit in the list of tables went unnoticed, and forked a group

**Found by** a model tester of 6dba9c2, who tested the core.

**How it showed.** A wrong table number in fjall's version file dropped ten seconds of votes. The node started as `current`, and a second value was chosen for an epoch.

**Cause.** lsm-tree 3.1.10 writes that file's checksum and never reads it. The proof of a current disk looks only at the log and the newest table.

**Fix.** `disk/inspection.rs` compares each tree's list with its checksum before fjall opens it.

**Test.** `a_flipped_bit_in_the_list_of_tables_or_in_a_trailer_is_damage`.

It depends on the layout of two of lsm-tree's files, whose version is pinned. Every test that reopens a store would notice a change.
