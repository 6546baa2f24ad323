# `board watch` showed an old board once the relays refused the device

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** After its token had expired and it had to connect again, it went on running and said nothing.

**Cause.** Only the waits with a deadline looked at refusals.

**Fix.** The whole command ends with exit code 1 when three relays refuse the device.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `watch_fails_if_its_token_has_expired_when_it_must_connect_again`.

**Cost.** Nothing that we could measure.

That alone did not pass the tester's script. After 25 s without a relay the device dialled one every 5 to 15 s, and had not heard three refusals in time. So each new refusal now makes it dial at once.
