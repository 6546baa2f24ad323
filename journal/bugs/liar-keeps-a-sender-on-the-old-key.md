# A lying relay kept its devices on the old key

**Found by** [a sweep of seeds](seeds-that-fail-at-a-removal.md), and by a model's review of the known bugs. Only the simulator has shown it, since it needs a relay that lies.

**Cause.** All word of a newer epoch came through the device's own relay. There were three ways to use that.

| The liar | Before | After |
|---|---|---|
| Drops receipts and witnesses. | The old key was used for 5.2 s, until the device left. | 1.3 s. The device asks a second relay directly. |
| Names the old epoch to a device that comes back online. | The whole backlog went out under the old key. | None of it does. It waits for another relay's witness. |
| First spreads a false rumour of an epoch. | For ten minutes no rumour stopped the device. It sealed 29 more edits in a script. | Only that relay's word is ignored. The script allows 5. |
| Also says that the other relays are swamped. | 19 s | 2 s. The device holds back its edits until another relay has spoken. |
| Keeps a device that sends only its cursor. | Up to 15 minutes | 3 to 17 s. Sending a cursor now counts as using the board, which starts its checks of witnesses. |

**What failed.** The first version dialled a second relay whenever a receipt was a second late, whatever the own relay said. Ten tests of load failed.
Devices on 64 kbit/s lines spent their line on handshakes, and the run with full networks took 346 dials and 20 s to recover. So a device now dials only if nothing explains the delay, and a liar can supply an explanation.
We tried again with one dial after 1.5 s, whatever the signs ([the patch](liar-keeps-a-sender-on-the-old-key.patch)). The liar got 2 s, and nine tests of load failed.

**What worked** is to stop sealing, which costs no traffic, and to let the own relay prove its honesty. It can bring another relay's witness over a fresh nonce, and only if it does not is a relay dialled.

| Forty editors on full networks | Dial regardless | Hold and ask |
|---|---|---|
| Twice the lines' rate | 21.9 s to recover, 261 dials | 9.5 s, 107 dials |
| Ten times | 529 s | 310 s |

Three details came from failing tests. Resends must go on during the hold, since they bring the receipts. The question is repeated each second. And it is about the group's intents, because a relay that is full or catching up bears no witness to a board: after an outage every editor waited 5 s.
A device that hears of a newer epoch directly also leaves its relay at once. It used to sit there without a key for over 15 s.

**Cost.** A backlog leaves one round trip between relays later and costs up to four witnesses. With one relay in reach it waits 2.5 s, unless the device already knows that it is cut off.
While receipts are over a second late, each editor asks for witnesses about once a second. If those take over a second too, its edits wait for them, also on the way to readers at the same relay.
A device that sends only its cursor costs three witnesses every 16 s, as a reader does. A liar and a member can each cause one pause in ten minutes, where they shared one.

A liar can keep back a witness from just before the removal, and so collect the edits that were held meanwhile: 2.5 s of them, or 15 s if it also feigns a full line. Any wait that honest load is allowed gives a liar as much.

**A lead that came to nothing.** A review by a model suspected that a majority's denial of a false rumour would outlast a later true one. Word from any new source clears the denials, and an honest relay has spread no false rumour before. `nor_does_one_that_a_majority_has_just_denied` passes without a change.

**A test that proved nothing.** The first scripts of the backlog passed with the fix taken out. They did not count resends, and a session's first submission is marked as one.

**Tests.** `crates/sim/tests/edits/old_keys.rs`.

The hold then [stalled typists whose downlinks were full](full-downlink-holds-keystrokes.md).
