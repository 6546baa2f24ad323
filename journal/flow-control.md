# Controlling flow at the sender

## The problem

Three rounds of tuning ([one](catching-up-under-load.md), [two](starved-nodes.md), [three](editors-beside-starved-nodes.md)) had each added detectors
for one noisy run, and none could be simulated, since the first of them lived in the driver. Overload still fed itself. Origins sent batches to a peer
that dropped them, every resend by a device was a new record, and nothing but a full trunk tied writers to the slowest relay.
[Failures](../docs/failures.md#overload) describes what replaced that.

| Deleted | Replaced by |
|---|---|
| The driver's intake with its five clocks, "behind", shedding, the trunk's lagging peer and its link message | Two queues in the core, and the scheduler |
| `Breather`, `Lag`, `Readiness` with its five times, `Load` | One wait, and three stages in `owner/vitals.rs` |
| `Patience`, with its hasty pulls, outage ticks and budget for repeats | The origin says how late its batches are. |
| Resends guarded by the last answer; "overloaded" and "late" pulls | A window for each peer; a timeout that follows the last answer |
| The driver's brake on socket reads | A brake at the gateway, which tests can reach |
| A stretch of every allowance by the turn's length | Deficit round robin |

Still apart: the disk's backlog and reserve, a gateway's backed-up trunk, the acceptor's count of jobs, and the turn length that congestion control needs.

## Choices

| Question | Chosen | The other way |
|---|---|---|
| How are batches numbered? | By their place in the origin's window. A receipt names a root, which gives the place. | A number on the wire would let a receiver see holes, but a gap in a log shows it the same. |
| Is the window bytes or time? | Time beyond the round trip, with a cap on bytes. | A window of bytes must be tuned for each link and rate. |
| Who says that a peer is behind? | Both. The peer notices first, and the window covers a peer that lies or a narrow link. | With the window alone, a slow peer would get a second of batches after every probe, and spend its share on ones that fit nowhere. |
| Is work timed or priced? | Priced. The quantum alone follows the clock. | Timing is more exact, but a core that reads a clock cannot be replayed. |
| How are writers slowed? | Their requests wait at the gateway. | Holding back `Saved` needs no queue, but misreports an edit and bounds nothing across boards. A refusal makes the device send its whole window again. |
| How is a repeat found? | Four bytes for each recent record of a cached topic. | Scanning the logs on a resend costs nothing on the hot path. By arithmetic it would add a second to a failover at the peak, where most searches find nothing. |
| How does a peer sign for one? | The batch names the run where it lies, and the peer compares the chain hash. | "It is under these heads" would need no read, but a liar could then get a receipt for a record that nobody holds. |

The other ways were reasoned about, and not built.

## What the simulator showed

A starved node is charged virtual time for each turn, input, output, signature, store call and byte. The scripts are in `crates/sim/tests/edits/overload.rs`.
With all five relays on 1% of a processor and 200 edits a second, an edit is seen within 220 ms, the trunks carry 30% less than when calm, and nothing is stored twice.
An empty relay on 0.4% catches up with 1,200 edits in 3 s. In 1,000 seeds the trunks never carried more than five times what devices sent.

Four mistakes took a minute each to find there:

- A fixed quantum made one turn of 1.3 s on a slow node, and halving it after each late turn was too slow. It now shrinks in proportion.
- It then grew back in idle turns, so the next burst made a long turn again. Only a turn that used up a grant lets it grow.
- Batches that a peer had dropped were all sent again when it returned, which put it behind again.
- A node that fell behind waited 10 s for its quiet peers' next era, since only origins that had skipped it were asked.

## The first version collapsed at the peak

At 8c3e8b7, killing a relay in `peak-slice` left all four survivors at 100% with almost no edit saved, while 83570da recovered in 4 s. No small simulation had shown it.
The failover's questions for witnesses shared a queue with batches, so batches were late, and each node in turn asked for none. **Pulling is cheaper than batches only where
few boards are in use.** With 5,000 boards and a record or two in each, it costs more. A long wait also made each gateway restart all its sessions for a stand-in.

Now batches outweigh everything that starts new work, questions have their own queue, no node drops batches unless two others are ready, and a gateway does not leave the owner in its own process
for want of time. These went in together, with changes to the devices, so I cannot say what each gains. The same fault then stalled editors for 2.9 s, against 2.7 at 83570da.

With three relays paused for 12 s, another wiped just after, and all on 1.2% of a processor, the longest wait to save over twelve simulated seeds had a mean of 2.1 s and a maximum of 4.0. Taking batches again when needed,
and restarting no sessions, gave 1.8 and 3.4. What is left there is devices sending 12 s of saved but unsettled edits ahead of their new ones, after each move.

## A story that was pulled for ever

At 43694cd, seed 1162425 never came to rest. A liar had given one story of a log the name that another would be given, so the second could never be stored. A story whose name is taken now gets the next one.
Seed 1507584, which was reported with it, passed when I built that commit.

## Figures

Each is one run, in turn with 83570da on the same virtual machines unless it says otherwise. Times are the excess at p99, in ms. The lab found no violation in these workloads.
Two commits were built just before they were rebased, and so lack a few changes that come before them.

### Saturation

`scale-out` for 30 s, with a three-core machine for each node and a worker for each team.

| Nodes a relay | 83570da: seen, edits/s | ae4a032: seen, edits/s |
|---|---|---|
| 1 | Not run | 277; 136,000 |
| 2 | 2,769; 157,000 | **3,326**; 203,000 |
| 4 | 434, and 3,785 while warming up; 570,000 | 262, and 356 while warming up; 461,000 |

The brake ties writers to the slowest machine, which cost a fifth of the rate on four nodes. On two, no relay was behind: *viewers* were. They take 40 MB/s each, and two lost their subscriptions and paged
thousands of boards. So such a viewer now applies the brake too. That has a test, and **has not been measured**. It cannot act until the viewer's socket buffers are full, which alone may hold over 0.3 s.

### A relay's return in `peak-slice`

Four cores for each relay, the regions' round trips, and the calm phase cut to 15 s.

| | While it is down | In the storm | The same two, whole wait | Saved, in the storm |
|---|---|---|---|---|
| 83570da | 133 | 375 | | 602 |
| c856a25 | 142 | **224** | 251, 246 | 237 |

The target of 20 ms more is missed. The whole wait did not rise, but the excess is then measured against a path through the returned relay, which few used. It needed 6 s for 800,000 records, and 30 s later had
about 900 of its 6,200 live devices back. The first alone keeps more than 1% of the samples away. The lab gave 83570da's devices a preferred relay, and gives the new ones none.

### `storm`

A quarter of the load on one node a relay, on one crowded machine. The full size was not run.

| | Calm, storm | Last board | Load average |
|---|---|---|---|
| 83570da | 15, 27 | 17.6 s | 46 |
| 3307601 | 35, **135** | 18.5 s | 92 |

**This is worse.** A second run, cut into slices, showed the relay repaired 2.3 s after its start, and the median viewer in its region back to 9 ms one second into the storm. But that region's p99 stayed near 105 ms, one round trip,
to the end. So a few devices do not come home. I did not find why.

### The audit's rig

The first list with `--trim`, on ten machines, with `thief.py` and the rig's pinning and shares. This is not `rig.py` itself, which needs 16 quiet processors on one machine. The last fault must begin by about 265 s.

| Code | Seed | The last fault began at, s | Replacing an operator took, s | Longest stall with one relay harmed, s |
|---|---|---|---|---|
| 83570da | 11 | About 300 | 21 | Not judged |
| 8c3e8b7 | 11, 12 | 260, about 300 | 19, 56 | Not judged |
| c856a25 | 12, 13, 14 | 310, about 345, about 360 | 58, 56, 46 | 10.3, 5.9, 8.2 |

**It fails.** Only one run has a whole verdict: seed 12 of c856a25 broke the two rules about time, and no other. The first three have none, since my script stopped the relays before the load had ended.
It ended the last two after 400 s, before the devices' final readings. The checker then also reports unseen edits and unfetched attachments, which the missing readings would explain but which I cannot rule out.
Seeds differ mostly in how many nodes end up on the spare's 0.22 of a processor. With four, the new operator gets about 8%, and needed 1.3 s of processor time for epochs and about 2.5 s for the rest. The same catch-up costs 1.1 to 1.3 s
in all on a faster machine, starved or not. Half of that is checking signatures in past epochs, so it will not halve again without trusting their certificates.

The wipe that follows three paused relays stalled editors for 6 to 8 s in all three runs. The changes for that, in 3307601, were judged only in the simulator.

### Size

In `relay` and `node`, with their inline tests, this removed 13 named durations on balance, and added 417 lines.

So the code grew. The detectors were small, and finding repeats, the windows and the viewers' brake are new. Pledges, the feed and its followers now work on their own state, like the new parts. Copies and pulls still reach into the whole `Owner`.
