# Once the relays' lines were full, they stayed full

**Fixed,** though a far larger overload still [clears slowly](#what-is-left). The lab first met it in [a tenth of the peak](../a-tenth-of-the-peak.md). A [backoff](../crowds-and-queues.md#when-every-network-is-full) then cured it in the simulator. On real processes it was not cured.

**How it showed.** `audit/narrow.py` gives each relay 2.5 Mbit/s in each direction, for its devices and trunks together, with a queue of 200 ms. It has 204 devices, whose 84 edits a second take just over a third of that.
For 10 s they edit fifteen times as fast. A minute later no edit was being saved, and readers that came back had not caught up. With `--wide` the same load held.

Each row is one run of that load, on a busy machine, with release programs from shortly before this entry. We watched for 1 to 2 minutes after the burst, and as long again with no edits at all.

| Lines, Mbit/s | Queue, ms | Burst | Result |
|---|---|---|---|
| 2.5 | 200 | None | No wait is over 1 s. |
| 2.5 | 200 | 5, 15 or 60 times | The lines are still full at the end, and almost nothing is saved. |
| 2.5 | 1,000 | 20 times | The same |
| 2.5 | 3,000 | 60 times, with no merging of edits | The same |
| 1 | 200 or 3,000 | 20 or 60 times, with no merging | The same |
| 25 | 200 | 200 times | It takes two thirds of the lines, and is over within 5 s. |

The lab reported unequal boards and undelivered saved edits, because its time ran out. **No data was lost:** when we widened the lines 30 s after the burst, every edit was saved within 10 s, and all boards were equal.

## What filled the lines

We counted every message by kind where it is sent, and sniffed one line. The five lines carry 1,560 KB a second each way. The burst's 12,700 edits are about 0.7 MB, and each byte crosses seven or eight times, so they need about 4 s.

| KB a second, all five relays | Calm | 20 to 30 s after the burst | The burst's last 5 s, with the first working fix |
|---|---|---|---|
| Edits saved, in number | 80 | 0 | 932 |
| Records that devices sent | 20 | 670 | 80 |
| Batches handed to trunks | 120 | 1,090 | 240 |
| Of those, sent again or after being passed over | 0 | 840 | 150 |
| Parity, and parcels that trunks sent again | 0 | 460 | 0 |
| Answers to pulls | 0 | 340 | 100 |
| Pages to devices | 0 | 200 | 8 |
| Dials, in number | 5 | 130 | 40 |

TCP's retransmissions were under a tenth of a line. Everything else was the product's own doing, and had two roots.

- **Nothing slowed the sources.** A device had up to 1 MB in flight. A trunk's window was never under 128 KB, twice the line's whole queue, and a round had too few packets for its losses to count.
- **Nobody could tell late from lost.** A short queue drops packets and delays none for long, so pongs were prompt. Origins then sent each batch up to nine times into a trunk that still held it. Peers pulled the same records. Devices timed out, moved, and sent and fetched everything again.

## The fix

Only a trunk can see that the network is full, so it now says so, and [everyone waits](../../docs/failures.md#a-full-network-gets-no-repeats). Until it does, only the counting of losses differs.
Each row adds to the last. All are debug builds on a busy machine, with one to three runs.

| Step | Result |
|---|---|
| A window of unsaved edits. A trunk's window falls to 4 KB. No batch goes twice into a narrow trunk. | About 250 edits are saved a second, and it never ends. Devices move 30 times a second. Without the window of edits, none is saved. |
| The node tells peers and devices that it is congested, and their timeouts wait. | **It holds,** and is over 15 s after the burst. It fails with lines of 1.5 Mbit/s, or with no merging. |
| A full trunk's batches are not passed over, and merged records fit the window. | Those two hold as well, but 1.5 Mbit/s relapses in some runs. |
| Third receipts wait and are spread out. Devices leave gradually if other relays are busy too. | Before, devices crowded onto whichever two lines had cleared, in turn and for good. 1.5 Mbit/s now holds in most runs. |
| Late heartbeats show a full trunk too. | Queues of 3 s, which lose nothing, hold with the window of edits limited to congestion. |

With all of it, queues of 20, 200, 1,000 and 3,000 ms hold. So do a relay that is killed during the burst, and changes of keys beside it. The slowest edit of the burst usually takes about 22 s, and took up to 58 s at a load average over 150. We could try only the BBR kind of TCP.

Three things were built and taken out.

- **A window of edits whenever receipts are late.** It needed a baseline for slow disks and satellite links. Even so a key stayed unseen for 2.55 s with slow disks, and for 3.35 s behind a full downlink, where nothing was gained by holding it.
- **A backoff of its own for dials in search of a better relay.** Once relays said that they were congested, there were 2 to 20 such dials a second with or without it.
- **Heartbeats as a sign on starved nodes.** Editors there waited 3.2 s, past the limit. Both nodes must now have a quarter of a processor.

**Our first form harmed lossy links,** which the trunk's benchmark showed over 150 ms. With 2% loss in runs of 16 packets, the p99 of a frame's extra delay went from 0.4 to 2.6 s, since one run passed for a narrow line.
On a line of 2 Mbit/s the window fell to 9 KB, a quarter of what the path holds. Loss without a queue now needs four times the evidence, and no cut goes below what has just got through. That p99 is now 0.4 to 0.9 s, against 0.3 to 0.5 before any change.

**A model tester then found two regressions on real processes.**

| Case | Editors' longest stall: before any change, with the fix, now | Repair |
|---|---|---|
| The route grows by 100 ms, and loses 30% at random. | 0.5, 7.4, 0.7 s | Loss and delay looked just like a full line. A path now becomes narrow only within 30 s of a backlog of 128 KB. |
| Jitter of 120 ms reorders packets, and 3% are lost. | 0.5, 40, 0.9 s | The same |
| A steady route loses 50%. | 1.1, 21, 2.6 s, and 3.8 s at the onset | The same. We did not trace the rest. |
| One slow operator has three nodes. | 0.7 to 2.0, 2.3 to 3.3, 1.6 s | It made all five relays congested. We now count relays, and it takes two. |

Each last figure is one run. A backlog that meets heavy random loss can still make a path narrow for a while. With this rule the burst's slowest edit took 21 to 44 s in six runs.

The rule has a price. Lines of 1.5 Mbit/s, which had held in most runs, now fail in three of three: trunks went down in the one that we examined, and the backlog was not saved within 100 s.
A threshold of 64 KB saved faster there but still failed, and brought back stalls of 11 s under random loss. So the margin is thin on both sides. A better sign would be whether a cut lowers the share that is lost, which we have not tried.
Our other figures for 1.5 and 1.2 Mbit/s, for no merging and for 60 times are from before this rule.

quinn sends no acknowledgements while its window is full, so we show it 128 KB at least, and hold live frames back ourselves.

**Tests.** `audit/narrow.py`, which needs root, so CI does not run it. `edits/late_receipts.rs` in the simulator, and `the_window_fits_a_narrow_line_and_opens_when_that_is_wide_again`.

## What is left

A burst of 60 times, which brings 51,000 edits, takes about 100 s to clear, and saving goes on throughout. Answers to pulls are then a third of the traffic. At 1.2 Mbit/s the calm load takes three quarters of the lines, and some editors still wait over 3 s a minute later.
A node that is only a gateway has no peers, and so never says that it is congested. Nor does a relay whose devices' line is full while its trunks have another, as [in the simulator](#in-the-simulator).

## Earlier attempts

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

We had guessed that dials were a cause. They were a symptom, and none of these probes stopped origins from repeating their batches.

## In the simulator

There each relay's devices share a line with an endless queue, and trunks do not use it. 10 s at ten times the lines' rate takes 346 s to clear, and fifteen times is unfinished after 900 s. A device gives up an answered handshake after 5 to 10 s and a silent session after about 6, though both wait in a longer queue.
The relay hangs up after 30 s without a hello. Each device dials every 8 to 16 s at 2 KB each way, which alone nearly fills the line.

| Attempt | Ten times | Fifteen times |
|---|---|---|
| Patience doubles with each answered connection that is given up. | 278 s, perhaps by chance | Unfinished |
| Answered candidates are kept, the stagger is longer, or the backoff is. | 295 to 380 s | |
| [The pause between dials, and the silence that is borne, both grow with the latest answer](full-lines-patience.patch), by up to 24 s. | 210 s, which passes | 643 s |

The last also passed the simulator's scripts, 2,000 seeds and `audit/narrow.py`. We left it out because one late answer can then delay a later failover by 24 s, and nobody had tried that on real processes.

We then tried the same rule with smaller bounds, over the test's eight seeds.

| The most that is added | Ten times |
|---|---|
| Nothing | 255 to 330 s |
| **6 s** | 184 to 242 s |
| 24 s | 170 to 222 s |

Six seconds give most of the gain, and are what a device already allows a relay that calls itself congested. The backlog itself takes about 100 s on those lines.

We merged [that](full-lines-stay-full-patience.patch), and undid it when a change of timing took one seed to 250.5 s, over the test's limit. It only eases the bug, and can delay a failover by 6 s. Neither fifteen times nor real processes were run with it.

**Test.** `a_tenfold_overload_clears_as_quickly_for_its_size` is expected to fail.

## Two slow peers make a healthy node call itself congested

A model tester delayed the trunks of two nodes by 0.5 s each way, and paused a third. Editors stalled for 6.6 to 7.0 s in three runs, against 0.6 to 1.4 s before this fix.
The cause is inferred: full trunks to two relays count as congestion, although two others are clear, and devices then allow each answer 6 s more.

**Fix.** Most of the trunks to relays in reach must be full, so three of four. `a_relay_with_two_clear_trunks_is_not_congested` passes.
Neither the tester's case nor `audit/narrow.py`, whose margin is thin, has been run on real processes since.

## Asking whether a cut has helped

Behind a backlog, heavy random loss still makes a path narrow. We built the sign that we had proposed for that, and keep it as [a patch](full-lines-cuts-must-help.patch). A path becomes narrow only if the share that gets through has risen by a quarter since its losses began.

`a_lossy_route_that_has_grown_longer_is_not_narrow_behind_a_backlog` then passes, as do the controller's other tests. But in a model of four trunks on one line of 2.5 Mbit/s, the trunks became narrow in one case of five, against all five without it.
A backlog of 130 to 250 KB is hardly cut by a window of 128 KB, so the share does not move. That is the overload which this entry fixed, and the patch is not in the code. We did not run it on real processes.
A sound probe has to cut below 128 KB and undo that if it does not help, and other senders on the line would still hide its effect.
