# An admin shared boards that it had never opened without renewing them

**Found by** a model's review of 230106d0, by reading.

**Cause.** A share looked only at the boards that the device stored, and at further boards only if it had listed them.

**Fix.** Each share asks relays for the group's boards, and reads those that the device has never opened.

**Test.** `an_admin_keeps_back_what_was_deleted_on_boards_that_it_has_never_opened`

**Cost.** See [presenting a snapshot](../presenting-snapshots.md#costs).
