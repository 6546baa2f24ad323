# The ladder

**A node that is short of processor time now gives up cursors and signatures before it gives up devices.** That takes a quarter off its processor time, and in the simulator a node with a third of its processor keeps all its devices.
On real programs the gain in waits is not established, since the one machine was too noisy.

## The problem

One node in fifteen is slow at any time, so it decides the slowest 1%. Its only answer was to [send devices away](stepping-back-by-the-wait.md), which costs them 90 ms or more and showed no gain on rented machines.
A fit of 3 s, in which only requests waited, also kept 1,741 devices away for half a minute of a calm run.

## What the profiles chose

These are of the main thread under `perf`, in `workday` without its large teams. The lab's `slow_node` stopped one node for most of the time.

| % of its time | One node with a fifth of the time, at `--scale 0.3` | All five with about a fifth, at full scale, on a crowded machine |
|---|---|---|
| Checking and signing for peers' batches, with pledges | 20 | Under 4 |
| Trunks' packets | 19 | 5 |
| Devices' requests and sockets | 24 | 16 |
| Storing copies | 5 | 2 |
| Epochs | 2 | 19 |
| `LastSent`, for readers that left | Under 2 | 11 |
| Recalls | Under 2 | 10 |
| Answering pulls | Under 2 | 10 |
| Reviewing routes | Under 2 | 2, and 10 at a starved node in another run |

So a node that copes spends 40% on costs that come by the batch and the packet. One that has collapsed spends most of its time on reactions, and hardly any on edits.
Standbys and witnesses did not show, so no rung sheds them.

## The rungs

[Failures](../docs/failures.md#a-slow-node-steps-back) lists them. To see what each gains, one node of an otherwise calm run at `--scale 0.4` was held on each rung for 10 s in turn. Figures are of the last 4.5 s, in the last two rounds.

| % of a core | Main thread | All threads |
|---|---|---|
| Prompt | 37.3, 36.4 | 45.5, 44.7 |
| Thrifty: turns, beats and cursors half as often | 32.7, 33.3 | 40.9, 41.7 |
| Spared: no signatures for peers, cursors a quarter as often | 27.3, 28.4 | 33.3, 35.4 |

A spared node needs no new kind of batch. It computes the root as before, and answers with the `Covered` that it sends the other peers anyway. Pledges then close as usual, even with two such nodes in a cell.
Its origins hurry the next nearest peer, so their edits are seen as soon as before and saved later by that detour. If all five are spared, the two nearest sign, and batches are at least 32 ms apart.

In `slow_machines.rs`, the p99 of the time until an edit is seen is 40 ms in the calm. These are of 30 s from 5 s after the slowing, with seed 1.

| The node's share | Before | With the lower rungs | Devices sent away |
|---|---|---|---|
| 0.33, 0.3, 0.27 | Over 231 at one of them | 60, 80, 100 | None |
| 0.2 | 120 to 160 | 240 to 260 at first, and under 231 once devices were taken back more slowly | Some |
| 0.1 | 120 to 160 | 120 | All |

## Taking devices back

Any machine looks well once its devices have left. With spans of 2 to 4 s and no memory, a real node at half its share went from empty to a strain of 300 ms and back every 5 s.
Now a node that is slow again within 15 s holds on four times as long, and one that is strained even without them takes them back over a minute or so. A fit on a sound machine still costs only 2 to 4 s.

## Requests on a late node

Requests that wait no longer send anyone away. But the scheduler gave them an eighth of the live work's share once turns were late, which is less than a calm day asks for. Their queue then grew on a node that looked well.
These runs have 15 nodes at 13% of a processor, of which two lose half. Each is one run, at a load average of over 100.

| From 10 s after the slowing | Seen excess p99 | Longest stall | Catch-up p99 |
|---|---|---|---|
| An eighth | 0.20 s | 2.8 s | 4.0 s |
| A half, with twice the weight for new sessions and a higher least quantum | 0.26 s | 1.9 s | 2.2 s |
| **A half, and devices taken back more rarely** | 0.23 s | 2.8 s | 3.0 s |

With 11%, which is that test's default, neither this build nor the one before carried even the calm phase on that day's machine.

## The first version took 11.6 s at an eighth of the peak

Commit bef1340f played an eighth of the peak on rented machines, and two of its 20 nodes got 40% of their time for 33 s. The seen p99 was 11.6 s, where a whole relay's death cost 0.5 s.
Their main threads needed 51 and 58% of a core before, and got 33. This chain is inferred from their logs and the counts of messages.

1. A peer's batch waited for 500 ms and was dropped, which made the node starved at once.
2. Every gateway of its relay then changed owner. Each device there has closed boards at every owner, so that was 48,600 restarts in 3 s.
3. The node's own restarted sessions counted as a crowd after a failover. That ended its being slow after 3 or 4 s, so the gateways changed back, with 101,000 more restarts.
4. The subscriptions of open boards stood in one line with all those, at the slow node and at its stand-in.

Now open boards have a line of their own, and a gateway with shards does not leave an owner that is only late. A dropped batch starves a node only once its devices have left. A crowd counts only while a peer is down or slow.
**None of these four has a figure of its own.**

## A lookup that never ended

Twice in large set-ups, a lookup or a publishing of key packages took over 120 s. A script that starves and pauses nodes at random while devices sign up showed a like hang in 2 of 12 seeds.
Three nodes of one cell got more questions than they could answer, and answered them in order. Each answer came after its device had moved on and drawn a new nonce, so all of their time went to answers that nobody read.
Late questions are now answered newest first, and dropped after 5 s. Those two seeds then took 28 and 37 s, and the worst of 24 took 46. That the real hangs had this cause is inferred.

## Backlogs

A recall or an outline read a chunk and hashed it from its start for each record. One read now serves all the records of a request or batch that lie in the next 8 KiB, which a unit test counts.
**No real run shows a gain from that.** With five nodes on one core, a spike of 100,000 edits a second for 10 s was saved within 4 s of its end both before and after, since devices' windows now merge what waits.
Unmerged, 4 s of it drained within 11 s at 33,000 to 51,000 a second on both builds, with hardly a recall. That is only three times the capacity, and all four runs were void.
The merged spike left 29 to 44 devices at far relays, where the build before had 305.

## What lost, and wrong guesses

| Option | Why not |
|---|---|
| One figure for everything | Not built. Batches must be spaced by the standing wait, since a host's fits do not get shorter with fewer batches. So the strain and its standing part both remain. |
| Ask a spared peer to sign whenever receipts are late | In an overload they always are. Only 0.63 of the edits in `collapse.rs`'s burst were prompt, against its limit of 0.7. It is now asked when too few others are up, or after 2 s unsaved. |
| Send devices away from 60, 70, 80 or 100 ms | With a fifth of a processor they gave 240, 240, 240 and 260 ms. The cause was the handshakes of devices that came back. |
| Also send devices away after 0.8 to 1.2 s of unbroken lateness | With a fifth of a processor the worse spell's p99 was 260 to 280 ms, against 220 without. It would also move the devices of a node that the lower rungs are about to relieve. |
| Hold forwards to a spared peer until the next batch | Written and taken out unmeasured, since a busy origin's batches are now 15 ms apart. |
| No batches at all, and a pull later | It is what a starved node does. Storing copies is only 5% of a node that copes, and pulls cost its peers more. |
| Measure with small shares of `slow_node` | A node that runs for 2 ms at a time spends much of them on stopping and waking its threads. At a share of 0.12 its main thread got 7%, and one build's p99 ranged from 200 to 930 ms between runs. |

## What it does not do

- The rungs give a quarter. A node that needs 57% of a core at the peak can then live on about 40%, and not on a third, unless its longer turns give the rest.
- A node at the edge holds on for some seconds and then tips over, since its strain is averaged over 3 s. With a fifth of a processor, two of five builds had a p99 of 560 and 720 ms in the spell in which it did.
  The last kept within 220 ms at nine shares from 0.18 to 0.24. A bound of 60 ms decides in time, but also sends devices away after single stalls of a second.
- Epochs and `LastSent` never wait, though they are a third of a collapsed node's time.
- Jobs for epochs and lookups now have the niceness of handshakes. That is not measured, and the store's threads have none.
- The door still cannot tell a returning editor from a storm's reader.
