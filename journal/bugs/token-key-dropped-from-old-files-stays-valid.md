# A token key that was dropped from old files stayed valid

**Found by** a model tester of 230106d0.

**How it showed.** Three operators dropped a stolen key, and every command exited with 0. The key went on admitting users.

**Cause.** Their files lacked a rotation, so the list was of an earlier generation, and nodes ignored it.

**Fix.** `endorse` first takes the newest charter from the operator's own nodes, and so refuses the proposal. If no node answers, it says so and goes by the file, since keys may be kept offline.

**Test.** `token_keys_that_are_proposed_from_an_old_file_are_not_endorsed_in_vain`.

**Cost.** `endorse` waits three seconds for silent nodes.
