# What a burst costs its cell

## The problem

At [an eighth of the peak](an-eighth-after-the-redesigns.md), 300 changes in a team of 2,000 cost that team 10 to 25 s, and left its whole cell overloaded for minutes. The kill that followed took the blame.

`workloads/burst-then-kill.toml` shows the same on one machine, on nodes that are a third busy when calm. All profiles here are of main threads, and the machine ran other work at a load of 200 to 350, below the lab's real-time priority.

## Wrong guesses

| We suspected | The profile |
|---|---|
| A move costs too much. | With no burst before it, a kill at 57% busy gave a seen p99 of 237 ms, against 157 in the calm. The two nodes that took the 5,700 devices were full for 2 s, which is about 160 µs a device. Half of that is reading rows. |
| `LastSent`, recalls and pulls | Each was under 2%, after a kill and in a storm. They are a collapse's symptoms. |
| Voting, and rewriting the group's state | Under 3% during the burst. |
| Saving is slow in a storm, with a median of 227 ms. | It was so in all five regions at once, on nodes with time to spare, so we put it down to the shared disk. That is inferred. |

## The lab's share

The bursting team's worker used 230 core-seconds in 15 s, or 110 ms for each device. Following epochs was 61% of that, and writing the group's state 10%. Real devices would spend it side by side.
**On a machine of four cores that team cannot finish in under about a minute,** whatever the relays do. But slow devices are real too, and they set off the product's own loops.

## The product's share

1. **Each adder made a snapshot.** Sharers take turns, but all from the sixth on had the same turn, after 10 s. When commits took that long, about 100 presented a snapshot at once.
2. **Each notice of a snapshot cost presenters times writers.** The owner listed all writers' joinings anew for each presented snapshot, to find who may confirm one. That took 30 to 40% of the main thread for as long as the run lasted.
   Each device also listed all 2,000 members, to see whether the notice's author is an admin.
3. **Epochs were sent again.** A large epoch goes to subscribers as bulk, so receipts and witnesses overtake it. A device that hears of it asks at once, and got a copy of its own, across its relay's trunks. Those carried 640 MB in the burst.
4. **Nothing bounded the writing of bulk.** Hundreds of sessions' windows grow in step, and each turn wrote all that they had room for.
5. **A bridge read seven rows for each viewer of each edit,** to see whether it is a newcomer. That was 7% of the main thread in a burst.

## What changed

| | Change |
|---|---|
| 1 | Nothing at first. Relays [now hand out the turns](large-teams-at-the-whole-peak.md#relays-hand-out-the-turn-to-renew). |
| 2 | The joinings are listed once, and a device looks up one seat. |
| 3 | For 2.5 s an owner ignores a request for a large epoch that it has sent to that subscription. Up to 16 sessions share each other large page or Welcome, which crosses to their gateway once. A group's pages cross at 16 MiB/s at most. |
| 4 | Bulk is written under a class of the scheduler, with sessions in rotation. |
| 5 | The group's newcomers are looked up once for each edit, and a viewer's seat only if there are any. |

## What it gained

These are of `burst-then-kill`, with nodes on eight processors and the bursting team on twelve. The build before ran once. The one after ran twice, with the patch that lost, and its first run was void because the bursting team's generator was late.
No run had a violation.

| | Before | After |
|---|---|---|
| Small teams' seen p99 in the burst, ms | 140 | 98, 146 |
| In the 5 s after the kill | 774 | 438, 301 |
| **In the next 8 s** | **2,671** | **129, 131** |
| The busiest main thread then, % | 90 | 54 in the first |
| Finding who may confirm (change 2), % of the main thread | About 40 | Under 1.5 |
| Bridges (change 5), % of the main thread | 2.5 | Under 1.5 |
| From owners to gateways in the burst (change 3), MB | 640 | 154, 145 |
| Epochs and Welcomes to devices in the burst (change 3), MB | 2,059 | 1,690, 1,772 |
| The bursting team's seen median in the burst, ms | 2,261 | 1,286, 651 |
| **Its p99, s** | **11.7** | **12.1, 9.6** |
| A change at p99, s | 29 | 24, 16 |

The changes were not run apart, so only the profile and the counts tell them apart. Change 4 has no figure of its own.

**The cell now recovers, but the bursting team gains little,** and its worker is still full. Rotations that fill the tree follow 10 s after the burst, at about 230 kB for each device, and each costs that team seconds again.
What is left for it is [following an epoch by a slice](viewers-follow-slices.md).

## An overload still does not drain

`workloads/tenfold.toml` ran once with five nodes on two processors, which its calm phase already filled. The run was void, and real-time slices of 100 ms make such sharing harsher than a slow machine is.

| | Calm | Twice | After it | Ten times | 5 s after | 10 s | 20 s | 25 s |
|---|---|---|---|---|---|---|---|---|
| Edits a second | 5,890 | 8,442 | 10,207 | 12,199 | 4,999 | 134 | 370 | 183 |

It ended with 22,242 violations. Of their boards 30 were late, none was lost, and 6,255 could not be read in time. The build from before these changes ended alike, at 297 edits a second and with 22,169.
Recalls and repeated batches took about 40% of the main thread, in `find_recalled` and `try_cover`. They find each record's chunk with a new iterator, and recalls wait in no queue. [A later change](recalls-wait-in-line.md) repairs part of that.

## Options that lost

Only the first was built.

| Option | Why not |
|---|---|
| [Sharers' later turns](what-a-burst-costs-its-cell/spread-turns.patch) a second apart, each for twice as many | Relays asked for 1,620 and 2,076 endorsements with it, and 1,584 without. Hardly any snapshot came in the first 11 s, not even the first sharer's, so the later turns had passed too. Turns by the clock cannot help while every device is that slow. A relay would have to hand them out. |
| Answer the repeated request with an empty page | The device then asks again after 250 ms, and leaves its relay after three such answers. |
| The device waits while its gateway says that something large is queued | That word and the request cross, and devices of 0.7 would go on asking. |
| A new message between owner and gateway for a shared answer | An owner does not know its gateways' releases. The message for shared backfill does the same, and a gateway of 0.7 passes it on as bulk. |
| An equal step between all sharers' turns | At 250 ms, a lone sharer that is hundredth would wait 34 s in place of 10. |
| Writers keep the old key for a moment after an epoch that removes nobody | Edits still queue behind the epoch on each viewer's line. |
