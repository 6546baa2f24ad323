# A restated revocation dropped a device that was to be kept

**Found by** seed 85 of `membership/one_user.rs`.

**How it showed.** A revocation with the recovery key failed to keep a device that only the thief had revoked.

**Cause.** It restated one of the thief's revocations under other names than a standing one, and only [common names count](../true-outcomes.md#kept-devices).

**Fix.** Restatements are spelled out too.

**Tests.** `a_kept_device_outlasts_what_its_pardon_restates`.

**Cost.** None.
