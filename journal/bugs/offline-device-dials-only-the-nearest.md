# A device that had long been offline dialled only its nearest relay

**Found by** a model, when a script for [another bug](liar-keeps-a-sender-on-the-old-key.md) never got its device back online.

**How it showed.** After two minutes offline, a device that could reach only a farther relay had not found it two minutes later.

**Cause.** The backoff between dials grows to 16 s, and an unanswered dial is given up after 10 s. By the next dial all five relays were free again, and the nearest was chosen each time.

**Fix.** When every relay that may be dialled has missed, the one that missed longest ago is next.

**Test.** `a_device_that_has_long_been_offline_finds_the_one_relay_in_reach`, in `crates/sim/tests/edits/connection.rs`.
