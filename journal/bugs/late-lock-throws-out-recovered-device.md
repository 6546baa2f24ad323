# A lock that is sent late throws out a recovered device

**Open.** No fix has been tried.

**Found by** a model tester, on the real programs. Kills at random times hit 1 of 90 users.

**How it shows.** A laptop dies after it has the endorsements for its replacement's lock, and before it sends them. `recover` refuses the new key and takes the old one. The laptop comes back, and the replacement commits.
The recovered device loses its seats, and the only good key is the one that was refused.

**Cause.** `Directory::is_hopeless` guards only the first step of a handover. Relays keep no record of what they have endorsed, so they take the lock whenever it comes. They must then endorse its decision, since one may already exist unpublished.

**Ideas.**

- A device could read its directory before it sends a lock from an earlier session, and give up if the replacement is hopeless. That only narrows the window. The lock may also have reached one relay, so a replacement that was reported as refused could still happen.
- A device that the old key starts could publish a higher attempt that hands the key to nobody, and count as started only once that is decided. It would then either cancel the replacement, or learn of the lock and see it through. This closes the window, and would also stop a backup from reviving a refused replacement.
  It needs a new kind of handover, and a recovery after an unfinished replacement would need as many relays as a lock does.

**Test.** `a_lock_that_is_sent_late_disowns_no_device_that_was_recovered_meanwhile`, in `crates/sim/tests/membership/replacing.rs`, is expected to fail.
