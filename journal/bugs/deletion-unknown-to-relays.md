# A device called its account deleted while relays lacked the proof

**Found by** two model testers, on the real programs.

**How it showed.** After an uplink had failed during `account delete`, or all five relays had been restored, `sync` said that the account was deleted and a second `account delete` exited with 0. The recovery key went on starting devices.

**Cause.** Both went by the device's own copy of the proof, and exited before it had left.

**Fix.** At each start, a device whose user has ended looks the user up, and hands the proof back until a lookup shows it. The change and `sync` wait for that.

**Tests.** `a_device_hands_the_proof_back_to_relays_that_have_lost_it` and `the_end_is_settled_only_once_relays_hold_it`, in `crates/sim/tests/membership/owners/ended_users.rs`.

**Cost.** Such a device's `sync` needs a majority before it can fail.
