# Three of the operator's commands succeeded in vain

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** After a rotation, `add-node --gateway-only` signed a map with the retired key. `amend` applied a list of token keys that a later one had overtaken. `rolling-restart` left a node dead whose `disk.data` could not be made.

**Cause.** The first took a node that refused its key for one that was down. The second read only the named file, and `node --check` did not look at the folder.

**Fix.** The first and the last refuse. `amend` [asks the relays](../asking-for-the-newest-federation.md) for their newest file.

**Tests.** `a_map_that_a_retired_key_signs_is_refused_or_at_least_locks_nobody_out`, `a_list_of_token_keys_that_the_relays_have_left_behind_is_not_applied_in_vain` and `a_check_refuses_a_data_folder_that_cannot_be_made`.
