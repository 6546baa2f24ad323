# An operator's vouch outlived its disk, and a group forked

**Found by** a model tester, on real processes in a federation that release 0.4.0 had founded.

**How it showed.** An operator vouched for a sound disk, which was wiped or damaged before the node's next start. The node took the operator's word for its new, empty store, and answered an heir's recovery with no votes. A second change then committed under a removal's epoch number.

**Cause.** `vouched.toml` lay beside `node.toml`, and named no disk.

**Fix.** It lies inside the store, so it goes with one that is wiped, replaced by an earlier backup or set aside.

**Test.** `a_vouch_does_not_outlive_its_store`.

**A fault in the fix.** Another model tester backed up the store between the vouch and the next start. Restored later, it was vouched for again. A vouch now also needs a mark beside `node.toml`, which the next start removes.
