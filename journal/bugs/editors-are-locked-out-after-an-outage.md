# After an outage, editors waited behind everyone else

**Found by** a model tester, in 0.8.0, in a large run and then on one machine. **Partly open.**

**How it showed.** All five relays were killed for 3 s beneath 11,760 devices, and the slowest 1% of edits took over 16 s. With three killed for 15 s, 7% of edits waited for the outage's end. Most of that was spent without a session.

**Cause.** The door could not tell an editor from an idle device, a standby or one that looks for a majority. It closed for the wait of mail's subscriptions, which edits overtake.
Once inside, an editor needs its subscription answered and then a second opinion, and stood in line behind all viewers for each. Without a majority, every device also kept asking witnesses about its mail.

**Fix.** A device names [its need](../editors-first.md) in its hello, and each need has a budget. An owner answers editors before viewers. Mail is not witnessed while the device's relay has no majority.

**Cost.** Whoever watches the line can see that a device which dials has been editing. Standbys and moves home come later after an outage. `Opening` has a further field, which release 0.8 ignores.

**Still open.** With 5,150 devices on one processor, the slowest 1% take 10 s, where they took 18 s and the aim is 5 s. Devices with a session still dial for a majority, and everyone asks witnesses again after a restart.

**Tests.** `crates/sim/tests/edits/doors.rs`, and those in `crates/relay/src/door.rs`.
