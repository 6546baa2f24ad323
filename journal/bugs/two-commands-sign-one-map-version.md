# Two commands signed two maps of one version

**Found by** a model tester of the operator's tools.

**How it showed.** Two `move-shards` that started together both exited with 0 and printed the same version. One of the moves never happened.

**Cause.** Each read the ledger beside the keys before either had written it. Only `apply` and `relieve` took a lock. `endorse` had the same race, by which one operator could have endorsed two rival changes.

**Fix.** Whatever reads and replaces a file beside the keys does so under a lock on their folder. The second command then finds a ledger that is ahead of its file, and fails with the usual advice.

**Not chosen.** Taking the lock of `apply` in every command would have refused an endorsement for as long as an `apply` runs, and a new command could forget it again.

**Test.** `commands_that_start_together_sign_no_two_maps_of_one_version`, in `crates/tessellate/tests/end_to_end/fleet.rs`. It races 16 commands, so it shows the old bug only most of the time.
