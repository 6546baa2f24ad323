# Once the relays' lines are full, they stay full

**Open.** The lab first met it in [a tenth of the peak](../a-tenth-of-the-peak.md). A [backoff](../crowds-and-queues.md#when-every-network-is-full) then cured it in the simulator. We have now played it on real processes, and it is not cured.

**How it showed.** `audit/narrow.py` gives each relay 2.5 Mbit/s in each direction, for its devices and trunks together, with a queue of 200 ms. It has 204 devices, whose 84 edits a second take just over a third of that.
For 10 s they edit fifteen times as fast. A minute later no edit is being saved, and readers that came back have not caught up. With `--wide` the same load holds.

Each row is one run of that load, on a busy machine, with release programs from shortly before this entry. We watched for 1 to 2 minutes after the burst, and as long again with no edits at all.

| Lines, Mbit/s | Queue, ms | Burst | Result |
|---|---|---|---|
| 2.5 | 200 | None | No wait is over 1 s. |
| 2.5 | 200 | 5, 15 or 60 times | The lines are still full at the end, and almost nothing is saved. |
| 2.5 | 1,000 | 20 times | The same |
| 2.5 | 3,000 | 60 times, with no merging of edits | The same |
| 1 | 200 or 3,000 | 20 or 60 times, with no merging | The same |
| 25 | 200 | 200 times | It takes two thirds of the lines, and is over within 5 s. |

We have not tried to fill wide lines, nor waited for longer, so we do not know whether it ever ends by itself. The lab reports unequal boards and undelivered saved edits, because its time runs out. We did not widen the lines again to see them arrive.

## Causes

At least three kinds of traffic each fill a line by themselves.

- **Trunks do not yield.** A new one starts with a window of 3 MB, none goes below 128 KB, and only an acknowledgement ends the round in which loss would cut it. We saw half or more of a trunk's packets lost. After 3 s of silence it closes, and the next starts afresh.
- **Devices dial 100 to 150 times a second in all.** Any prompt pong ends the backoff. A short queue drops packets and delays none for long, so the pongs that do come are prompt. The simulator's queue is unbounded and loses nothing, which is why the backoff works there.
- **Devices send their edits again.** A timeout, a move or a refusal starts a new pass of up to 1 MB. With the other two held down, a relay still read about 1 MB in 5 s, of the 1.5 that its line carries, and found most records to be repeats.

We infer the rest: heartbeats are lost with everything else, so origins take their peers for dead and send them no batches. Several relays copied no record at all in 5 s.

## Attempts

[The patch](full-lines-stay-full.patch) has each change behind a letter in the variable `KNOBS`. They are probes with fixed values, and not fit to ship.

| Letter | Change |
|---|---|
| A | A trunk's window may fall to 6 KB, and three lost packets can cut it. |
| B | The pause between dials grows to 64 s, and a silent session is kept for 60 s. |
| C | A board has 1 KB of unsaved edits in flight, and later ones wait and merge. |
| D | Only a prompt save ends the backoff. |
| E | No second relay is consulted. |
| F | Trunks use CUBIC's window. |
| G | A trunk bears 15 s of silence, and drops live frames once 64 KB wait. |
| H | The wait before edits are sent again starts at 4 s, and goes on doubling. |

These are single runs of debug builds, from 50 to 60 s after the burst. To keep up takes 84 edits a second. None had recovered when it ended, 20 s after the last edit.

| Changes | Edits saved a second | Dials a second |
|---|---|---|
| None, A, B, AB, E, F, FG | 0 | 100 to 190 |
| BD, BDE, ABDE, BDFG | 0 | 5 to 7 |
| C, AC, BC, ABC, CFG, CFGH | 8 to 37 | 150 to 240 |
| BCD, BCDE, ABCD, ABCDE, BCDF, BCDFG | 5 to 52 | 10 to 26 |
| BCDEFGH | 47 | 32 |
| BCDFGH | 146, half of them within 11 s | 49 |

So next to nothing is saved without C, and dials fall only with D. No single change is a fix. We kept none, since each alters how quickly an ordinary fault is met, and had not been tried against those.

The next attempt should give the outbox a window that shrinks when receipts are late, and name records in place of sending them again, as uploads do. It also needs D, and trunks that start small after heavy loss.
The simulator needs a bounded queue that trunks share before it can judge any of that.

## In the simulator

There, 10 s at ten times the lines' rate takes 346 s to clear, and fifteen times is unfinished after 900 s. A device gives up an answered handshake after 5 to 10 s and a silent session after about 6, though both wait in a longer queue.
The relay hangs up after 30 s without a hello. Each device dials every 8 to 16 s at 2 KB each way, which alone nearly fills the line.

| Attempt | Ten times | Fifteen times |
|---|---|---|
| Patience doubles with each answered connection that is given up. | 278 s, perhaps by chance | Unfinished |
| Answered candidates are kept, the stagger is longer, or the backoff is. | 295 to 380 s | |

**Tests.** `audit/narrow.py` fails, and needs root, so CI does not run it. `a_tenfold_overload_clears_as_quickly_for_its_size` is expected to fail.
