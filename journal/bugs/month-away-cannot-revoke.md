# A user of 0.6 who had been away for a month could not revoke a device

**Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** One of the user's old groups had taken up version 5 of the rules by itself. `device revoke` exited with 1, and the stolen phone went on reading the user's other groups.

**Cause.** An admin's device [accepted newer rules](../rules-version-5.md) once those that were behind had been away for 30 days. That widened [a fault of 0.6's command line](new-group-stops-old-device-revoking.md) to old groups.

**Fix.** Commit 6a0411c6 undid that. An absent device keeps its group on older rules again.

**Test.** The scripts of an absent device and of one that is in use, in `crates/sim/tests/membership/rule_versions.rs`.
