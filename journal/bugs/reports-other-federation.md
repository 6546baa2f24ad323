# A device opened with another federation's file, and said that it was published

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** `published()` resolved, nobody could add the user, and its boards never synced. Nothing said why.

**Cause.** The store did not record its federation.

**Fix.** At its first session the device notes a hash of each seat's first key, which later files of that federation still have. It then opens with no other.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_device_does_not_open_under_another_federation`.

**Cost.** One read for each session.

Noting it when the device is made would bind a device to a wrong file that never worked. A store of release 0.4.0 is bound by its first session after the upgrade, so it is not protected until then.
