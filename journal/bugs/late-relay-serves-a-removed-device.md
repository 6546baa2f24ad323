# A relay that is late, but in touch, serves a removed device after the commit

**Found by** the model-run audit, in its starved runs. **It is open.**

**How it shows.** The sender and the removed device are at one relay, which gets its peers' news of the epoch late. Until that comes, the sender uses the old key and the relay passes the edits on.
No app has been told by then, unless the relay is later than the 2 to 10 s that a release waits.

**Cause.** A relay serves a group until it hears otherwise. To close this it would have to confirm with two peers before each delivery, or hold a lease from them that a commit must outwait.
The first adds a round trip between relays to every edit. The second stops edits when all five are starved, and must lapse whenever a relay is cut off. Neither was tried.

**Test.** `a_relay_that_is_only_late_hands_the_removed_device_nothing_after_the_commit` in `crates/sim/tests/edits/returning_relays.rs`, expected to fail.
