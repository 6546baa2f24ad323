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
| 1 | Nothing. See the options that lost. |
| 2 | The joinings are listed once, and a device looks up one seat. |
| 3 | For 2.5 s an owner ignores a request for a large epoch that it has sent to that subscription. Up to 16 sessions share each other large page or Welcome, which crosses to their gateway once. A group's pages cross at 16 MiB/s at most. |
| 4 | Bulk is written under a class of the scheduler, with sessions in rotation. |
| 5 | The group's newcomers are looked up once for each edit, and a viewer's seat only if there are any. |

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
