# A removed user read a title that was set after its removal

**Found by** a model tester of 230106d0.

**How it showed.** An admin removed Bob and then renamed the board, without waiting. Bob's program printed the new title.

**Cause.** Both intents were signed at once, so the title was sealed with the key that Bob had.

**Fix.** A title or a name is not sealed while an earlier removal, revocation or end of a link waits. That goes by the order of the calls, since a revocation may first wait for a lookup.

**Tests.** `a_removed_user_reads_no_title_or_name_that_was_set_after_its_removal`, `a_revoked_device_reads_no_title_that_was_set_after_its_revocation`.

**Cost.** Such a title takes an epoch of its own.
