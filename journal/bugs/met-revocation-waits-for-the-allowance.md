# A revocation that had taken effect waited for the allowance

**Found by** seeds 94 and 102 of `membership/one_user.rs`.

**How it showed.** An editor with nine running devices revoked another. The device was out within a second, but the call took over a minute.

**Cause.** Relays brought the revocation first. The revoker's own intent then freed no seat, and so queued for the user's allowance. That was spent, since each running device brings each revocation and each used code.

**Fix.** Such a wish ends once the roster holds its effect. The other devices still spend the allowance.

**Tests.** `a_revocation_that_relays_have_brought_first_does_not_wait_for_the_allowance`.

**Cost.** None.
