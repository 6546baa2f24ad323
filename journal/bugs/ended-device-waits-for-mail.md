# A deleted account's devices waited for good

**Found by** a model tester, on the real programs.

**How it showed.** Half a minute after the deletion, `board show` ran into its timeout on every device of the user. A join by a link got no outcome.

**Cause.** A device believes a denial only once it has read its mail, and relays had erased that.

**Fix.** A known proof ends every wait for mail, makes the device's standing `Revoked` whatever key started it, and refuses its joins.

**Tests.** `no_device_waits_for_the_mail_that_relays_have_erased`, in `crates/sim/tests/membership/owners/ended_users.rs`.
