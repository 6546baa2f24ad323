# A refilled relay gave a guest deleted text once its inviter was no admin

A model tester found it in 3 runs of 3, with a relay that was wiped or only down. The guest ran `board recover` there.

**Cause.** Only the first of two presented snapshots had the epoch that hid the records. Once it was replaced, peers did not pass it on, and the log's copy counts only while its author is an admin.

**Fix.** Relays pass on the earliest replaced presentation with its endorsements, and a trim keeps that notice until it is erased.

**Test.** `a_refilled_relay_hides_what_a_former_admin_has_presented`.
