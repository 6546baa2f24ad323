# A replaced key and a deleted account's devices read the caller's later work

**Found by** a model reviewer of 0.8.0, by reading. Scripts confirmed both.

**How it showed.** A user replaced a leaked recovery key and went on working. In the script, 32 records and a title left under a key that the old recovery key's seat holds. After a call to delete the account, the next edit reached the user's other devices.

**Cause.** The hold on a remover's work looked only at wishes in the group and at unsent revocations. Both calls make their wishes several round trips later. For the replacement that had been a choice, since one can need a fourth relay.

**Fix.** `Membership::is_shutting_out` is true from either call on. A replacement stops holding once it is known to wait for a fourth relay, by the rule that already lets a sync end. Titles and names wait for it as for a revocation.
A deletion waits for the user's earlier changes. So it holds no edits in a group where an add, a link or a change of role is waiting, since those can wait for the edits. For the same reason a title that is set during a deletion is refused at the call.

**Cost.** The caller's work in every group is late by the whole replacement, which is several round trips more than a removal.

**Tests.** `a_replaced_recovery_key_opens_nothing_that_was_written_after_the_call`, `a_deleted_accounts_other_device_gets_nothing_that_was_written_after_the_call` and `a_deletion_of_the_account_lets_an_earlier_add_make_its_snapshot`.
