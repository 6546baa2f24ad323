# A lean delivery

**Relay CPU for `workday` fell by about a fifth, not by two thirds.** Socket writes fell by 59%, and were a smaller share of the cost than their number suggested.

## Each step

One run each, in turn on the same 15 virtual machines, with four cores for each relay and 18 s measured. All were valid. Single runs differ by several percent, so the step for TLS is uncertain.

| | µs an edit | Writes | Bytes to devices | Trunk bytes |
|---|---|---|---|---|
| The start, 0b1a214 | 365 | 15.6 | 6,522 | 3,781 |
| afbc0ba, with the node's beats and shared witnesses | 334 | 13.7 | 6,174 | 4,166 |
| And [a tick for cursors](cursors.md) | 291 | 8.0 | 4,820 | 2,932 |
| And TLS records in place | 272 | 8.0 | 4,743 | 3,077 |
| 2dc65cc and one small change: shorthand, the slab, merged gestures, standbys and more | 284 | 6.4 | 3,488 | 2,601 |

The third and fourth runs each had one violation of `progress`: a device that began to catch up after the last phase and was never synced. The same happened at 67a79d6,
and in three of seven later runs on an overloaded machine. Its cause is not known.

Shorthand alone was counted at a quarter of the size: 4,946 bytes an edit without it and 4,437 with it, at equal writes. Neither it nor the slab has a quiet figure for CPU.

In the calm phase of `peak-slice`, at a quarter of its length, a delivery took 400 bytes against 507 at 83570da. **CPU was 336 µs an edit against 287,** where the target is half.

## What was built

- **TLS records in place.** rustls does the handshake and derives the keys. Its unbuffered interface still allocates and copies for each record, so the node frames records itself.
  That is tested against rustls with both ciphers and key updates. It was tried once against OpenSSL 3.0, with padding and a key update, and against Chromium.
  It was [later replaced](what-an-edit-costs.md#steps-that-stayed) by rustls's own records, at no cost that showed.
- **Shorthand.** A record of 166 bytes takes 133 in place of 246, and 44 for its author. Compressing each session by itself would save more, but could not be encoded once for a board.
- **A slab of sessions,** placed by their numbers, so that an audience's memory can be asked for ahead.

## What was not

- **Fewer writes for proofs.** They are 0.9 writes an edit before gestures are merged. Making them wait saved 5% and cost 140 ms in an earlier trial, and the target for saving leaves no room. Third receipts already rode along.
- **Shorter proofs.** Leaving out the root that each receipt repeats would save 12 bytes a delivery.
- **No allocation at all.** A write allocates nothing, but a request is still copied when it is decoded, and a tick builds its message.

## What is left

One node in the last run, 7,000 samples from 4.5 to 14.5 s after the load began.

| By thread | Share |
|---|---|
| Main | 68% |
| TLS handshakes and greetings | 24% |
| The store and jobs | 8% |

| By work | Share |
|---|---|
| Kernel: writing to devices | 12% |
| Kernel: reading from them, and polling | 5% |
| Kernel: interrupts, switching threads, trunks and the disk | 22% |
| Signatures and key exchange | 11% |
| The rest of the relay's core | 8% |
| Allocation; copying and comparing | 6%; 3% |
| Audiences, sessions, framing and banks | 5% |
| AES-GCM | 4% |
| The store; trunks | 4%; 3% |
| All else | 17% |

The handshakes are probably devices opening standbys, which the earlier rows did not have. A longer run would show whether that cost ends. Without it the last row would be near 215 µs.

Writes and the code around them are about 21%, or 60 µs an edit. The floor for 6.4 writes is about 32 µs, at 4 µs for the kernel and 1 for the cipher.
So a perfect delivery would save another tenth. The target of 122 µs needs the costs that do not depend on deliveries to fall as well.
