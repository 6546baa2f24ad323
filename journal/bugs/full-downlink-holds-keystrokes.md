# A typist whose downlink was full was not seen for up to 13 s

**Found by** a model tester of [the hold](liar-keeps-a-sender-on-the-old-key.md), which caused it. It needs no fault.

**Cause.** A device seals nothing once an edit has gone 2 s without another relay's word. Receipts and witnesses waited behind all the small frames that its gateway had written, which nothing bounded. Witnesses also waited for their signer's disk.

**Fix.** The hold is unchanged, and the word now comes in time. A gateway learns from an occasional acknowledged frame how much is on the line. Past 12 KiB and a second's worth, live records wait as bulk and cursors are dropped.
A witness that is asked only for its epoch no longer waits for the disk. A new epoch still waits behind the records, but the first receipt tells a typist of it.

| The slowest key in 30 s, on real processes | Before | After |
|---|---|---|
| 256 kbit/s, and 40 kB/s of others' edits | 6.7 s | 0.1 s |
| 64 kbit/s, and 10 kB/s | 9.2 s | 1.0 s, once |
| Every disk takes 3 s a write | 4.0 s | 0.9 s, as before the hold |

In the simulator, cursors alone held keys for 3.3 s on 128 kbit/s, and now for 0.1 s.

**What the first version broke.** A key then took 17.6 s. Witnesses now overtook the records that they name, so the typist could not see that two relays held what its edit built on. It published 37 kB of others' edits again, ahead of its own keys.
It now waits for those records while parts are arriving. Large live records had always been overtaken in that way.

It also took a far line for a full one, and dropped 16 of 73 cursors there. It had timed each stretch from its first byte, which halves the rate once probes follow each other.

| Option not built | Why |
|---|---|
| Hold only if the uplink is full, or keep sealing while old receipts arrive | A liar can feign either, and a first key on a line that is already full has no old receipts. |
| Dial a second relay at once | The handshake crosses the same line, and nine tests of load had failed on that. |
| Send all live records as bulk past some rate | Every write to a busy board's readers would cost the gateway a read, and a device dials no standby during bulk. |

**Cost.** A session that gets over 4 kB a second sends an acknowledgement for each 4 KiB, and at most one for each round trip. A sudden burst of over 12 KiB of small records can wait a round trip, as one large record already did.
At 240 kB/s the slowest edit took 460 ms in place of 260 on a far line, while the rate was learnt. A session takes about 70 more bytes. On 64 kbit/s keys were still held once for 1.9 s, which had [another cause](bulk-follows-a-full-line.md).

**Tests.** `crates/sim/tests/edits/full_downlinks.rs`. The five of typists failed before.
