# What still fed on itself in a starved node

## The problem

The audit failed on two counts after [the first round](catching-up-under-load.md): editors stalled 3.1 to 3.8 s while a new node caught up, and recoveries took 52 to 64 s.

To reproduce that I ran the audit's operator steps and its load of 2,000 edits a second on one machine, after 20 s at six or eight times that rate. The new node shared one processor with
busy loops. Two loops showed nothing: it caught up in 2.5 s. Twelve leave it about 7% of a processor. The machine was crowded, and most runs are void for generator lag, so trust the counts
and the deterministic tests more than the times.

## Gateways used an owner that passed nothing on

| Option | Verdict |
|---|---|
| Devices leave a busy relay that delivers nothing | Already there. It needs the gateway to be the busy node, and costs a handshake. Kept for that case, since a stand-in cannot give a starved gateway processor time. |
| A new owner ignores its links until it is ready | Nobody could save while all five are catching up, or while it is one of two. |
| Leave a lagging owner for the nearest other | After a restart of all five, each session would restart up to four times. |
| **Leave it only for one that has said that it does not lag** | Costs a round trip of probing. With all five lagging nothing moves. |

A route is now stored for each shard, and changes only for a better rank. That replaced three special cases for ending links. An owner that drops batches says that it lags too,
because a new node also starves the nodes that share its machine.

## Four more causes, found on the way

| What happened | How it showed | Now |
|---|---|---|
| A pull was given up after 4 s and asked again, and its answer was thrown away. The queue never emptied. | At about 3% of a processor: 147 pulls given up, and no record stored for 25 s | Late answers are stored, and lengthen the timeout to 20 s. |
| Listings were dropped in the same way, and new ones refilled the backlog before it could reach zero. | The first listing took 28 s. The refilling I found by reading. | Earlier questions stay open, and the last page is finished first. |
| "Busy" lapsed 250 ms after a tick, and pings are answered before the next. | 50 sessions at an empty node that took 5 turns a second | It holds until the next tick. |
| A receipt that calls an edit stale stops its writer, for as long as the removal is withheld. That had just grown from 2 s to 10. | Stalls of 4.9 s that outlived the other fixes; 1.0 s after this one | After 1 s the relay says `Withheld`, and writers go on. |

I first blamed the last on devices coming home too early, since sessions appeared at the new node in the same second.
Hiding the epoch from receipts and witnesses would also have worked, but they are what exposes a relay that withholds it for good.

| Three runs each, side by side | Before (fa81d8d) | After |
|---|---|---|
| A replaced operator: longest stall, s | 2.3, 7.1, 3.0 | 1.8, 2.7, 2.1 |
| Caught up after, s | 47, 46, 40 | 44, 30, 30 |
| A shard move: longest stall, s (not side by side) | 2.2, 1.8, 3.5 | 1.6, 1.6, 1.9 |

At best it stored 25,000 records a second, which is under 3 µs each. For its first 10 s, two fifths of its time went to checking every group's past epochs.

## Copies after an outage

With five relays on one processor and four disks full for 12 s, I counted what one load process sent in 4 s. It made about 4,200 edits in each such span.

| Records sent | During the outage | 30 s later | The same two, with the change below |
|---|---|---|---|
| Again, to the same relay | 13,258 | 16,962 | 3,201; 3,631 |
| Again, after a move | 6,828 | 5,072 | 2,670; 1,748 |
| Other writers', handed in | 64,105 | 10,212 | 357; 4,702 |

These are single spans of single runs, and they vary severalfold. A copy is a new record: it is stored, replicated and delivered, and the next receipt needs all of it. Dropped batches get no receipts, so overload makes copies.

A pong now names the relays that are out of disk or dropping batches. If that leaves too few signers, a device waits 15 s longer to send again. The price is that a lying relay can hold a writer for about 36 s in place of 6.

| 1,350 edits a second | Longest stall, s, with the outage's 12 | Records repaired, thousands |
|---|---|---|
| Before | 38, 27, 33 | 199, 130, 128 |
| After | 29, 32, 25 | 121, 88, 98 |
| [Also waiting for the device's own overloaded relay](starved-nodes/own-overload.patch), and remembering overload for 7 s | 26, 25 | 85, 95 |

So there is less work, and the times overlap. The last row is within the noise and could delay a lost batch after one hiccup, so it is left out. At 2,000 edits a second it still did not recover, though other work took 31% of the processor in that run.

The cure is probably for an origin to ask again for receipts of a record that it holds, without appending it. I did not build that. Each such record would be its own entry and cost every peer
a read, and it touches pledges and fences. Merging unsaved edits before they are sent again would help real devices too, but the lab turns merging off.

## Not done

- **Spreading a dead relay's devices.** At the peak nearly every device has a board in use, so letting idle ones wait gains little. I did not reproduce that case.
- **The mixed phase of `faults.toml`**, which stalls 5.2 s with up to three faults at once.

What the audit found next is in [the third round](editors-beside-starved-nodes.md).
