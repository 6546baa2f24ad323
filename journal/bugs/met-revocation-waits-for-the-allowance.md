# A revocation that had taken effect waited for the allowance

**Found by** seeds 94 and 102 of `membership/one_user.rs`.

**How it showed.** An editor with nine running devices revoked another. The device was out within a second, but the call took over a minute.

**Cause.** Relays brought the revocation first. The revoker's own intent then freed no seat, and so queued for the user's allowance. That was spent, since each running device brought each revocation and each used code.

**Fix.** Such a wish ends once the roster holds its effect. A used code is seen to only by its maker, its device and an epoch's committer. Every device still brings a revocation.

**Tests.** `a_revocation_that_relays_have_brought_first_does_not_wait_for_the_allowance`, `ten_running_devices_leave_their_user_its_allowance`.

**Cost.** If those are all away, a used code keeps its seat until it expires.
