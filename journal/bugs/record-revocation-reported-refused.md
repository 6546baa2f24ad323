# A revocation that took effect was reported as refused

Found by a model tester of 6dba9c2, who recorded clients' requests under load.

**How it showed.** A device that had been away past a removal and dropped epochs revoked its sibling. The call failed as "not a member", and the sibling was revoked for good.

**Cause.** The revocation had a part in each group that the device thought itself in. Such a part counted as done only if the roster showed the user gone, and after a skip it does not.

**Fix.** The directory decides a change to the user's devices. A part in a group that the device has lost is done, whatever the roster says, and one that has expired unseen is signed again.
The same mistake was worse for a new recovery key: any group's refusal made the replacement look refused after the old key had ended. No group can refuse it now.

**Test.** `a_revocation_is_committed_although_its_device_was_removed_from_a_group_long_ago`.

**Cost.** None.
