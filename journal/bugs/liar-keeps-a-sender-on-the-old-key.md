# A lying relay kept its devices on the old key

**Found by** [a sweep of seeds](seeds-that-fail-at-a-removal.md), and by a model's review of the known bugs. **It is open for a liar that feigns overload.** Only the simulator has shown it, since it needs a relay that lies.

**Cause.** All word of a newer epoch came through the device's own relay. There were three ways to use that.

| The liar | Before | After |
|---|---|---|
| Drops receipts and witnesses. | The old key was used for 5.2 s, until the device left. | 1.3 s. The device asks a second relay directly. |
| Names the old epoch to a device that comes back online. | The whole backlog went out under the old key. | None of it does. It waits for another relay's witness. |
| First spreads a false rumour of an epoch. | For ten minutes no rumour stopped the device. It sealed 29 more edits in a script. | Only that relay's word is ignored. The script allows 5. |
| Also says that the other relays are swamped. | 19 s | The same, unless the device has a standby connection. |

**What failed.** The first version dialled a second relay whenever a receipt was a second late, whatever the own relay said. Ten tests of load failed.
Devices on 64 kbit/s lines spent their line on handshakes, and the run with full networks took 346 dials and 20 s to recover. So a device now dials only if nothing explains the delay, and a liar can supply an explanation.
A standby connection is asked regardless, but a device opens none to a relay that its own calls busy. Closing this needs proof of load, such as signed word of the epoch from the relays that are said to be swamped.

Stopping the sender until receipts come was not tried. With four full disks none ever do, and edits must still be seen.

**Also left.** A cursor gets no receipt. A device that sends nothing else, and is handed no edit, stays on the old key until its next routine check of witnesses.

**Cost.** A backlog leaves one round trip between relays later and costs up to four witnesses. With one relay in reach it waits 2.5 s, unless the device already knows that it is cut off.
A liar and a member can now each cause one pause in ten minutes, where they shared one.

**A test that proved nothing.** The first scripts of the backlog passed with the fix taken out. They did not count resends, and a session's first submission is marked as one.

**Tests.** `crates/sim/tests/edits/old_keys.rs`. `a_sender_whose_relay_also_feigns_overload_soon_gives_up_the_old_key` is expected to fail.
