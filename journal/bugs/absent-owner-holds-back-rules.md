# An owner's absent device held back newer rules

**Found by** reading, while owners were designed.

**How it showed.** An owner's device may stay offline for years, and a group takes up newer rules only once every device has said that it can follow them. So an owned group would never have got version 7.

**Cause.** Nothing but an admin's call accepted leaving a device behind.

**Fix.** An admin's device accepts that by itself if all the devices behind are the owner's, and none has changed its keys for 30 days.

**Tests.** `an_absent_owner_holds_back_no_newer_rules`, in `crates/sim/tests/membership/owners/limits.rs`.

**Cost.** Such a device must be upgraded before it can act again. It is told so, and keeps its work.
