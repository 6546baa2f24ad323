# Choosing a relay in a crowd

This follows [one chooser](one-chooser.md). Each fault below was found by logging every device's dials, pongs and moves in a real run. The lab now reports `devices_away`, `dials` and `moves`.

Unless a section says otherwise, runs are `peak-slice` on five relay machines of four cores and ten for the load, with shorter phases: 30 s calm, a relay down for 25 s, and a storm of 20 s.
With a kill, the storm's boards get 2,000 edits a second in place of 800, so that they have as much to read. Every figure is from one run, and machines differ: Frankfurt's main thread was 56 to 84% busy when calm.

## The calm tail

Seen p99 was 127 ms against 0.3.0's 26. When the warm-up ended, 568 of 31,200 devices were on another continent, and 555 in a second run.

The load machines are overloaded during set-up, which adds about 300 ms to every round trip and then drains. A device timed its home at 354 ms, then Tokyo at 210, then São Paulo at 139, and moved each time.
It took each timing as a lower bound too, so it did not try home again until a review, 16 to 96 s later. A laptop that wakes up has the same queue.

Two rules end that. When the best round trip falls clearly, all earlier timings are doubted. And a dial for distance pings the relay in use as well, whose prompt answer ends the handshake.
They were not timed apart. A third fault could keep devices from home after a storm: a slow trunk to the returning relay put its lower bound above a round trip that the device had timed.

| | Away after the warm-up | Seen p99 in the warm-up | Seen p99, calm |
|---|---|---|---|
| Before, two runs | 568, 555 | 206, 245 | 59, 137 |
| After, three runs | 0, 0, 1 | 37, 41, 33 | 40, 42, 36 |
| 0.3.0, in turn with the last of those | | 272 | 42 |
| After, two nodes a relay at half the size | 47 | 28 | 28 |

I had planned to trust a timing only once two agreed, and to review more often. The logs made both unnecessary.

**This was not `workday`'s trouble.** With nobody away, wired links still had 44 ms for a first edit, 77 for the rest of a drag, 97 to save and 126 for a cursor, against targets of 20, 60, 25 and 120.
The medians for a first edit are already 17 to see and 35 to save, with main threads 61 to 81% busy. So it is the wait of every edit for beats and turns, and not a few unlucky devices.

## A kill

Frankfurt takes 6,200 devices within a second, and its turns last 150 ms for the next two. On its main thread, requests were 35% of the samples, and more than a quarter of that was reading idle groups from the disk for subscriptions.

| What the logs showed | Change | Effect |
|---|---|---|
| After a second Frankfurt called itself busy. Thousands fled to São Paulo, made it busy, and came back. | A relay is not busy, in its word to devices, while its lobby holds a crowd that has failed over. | Moves in 10 s: 11,335 before, 8,781 after on a slower machine. The rest leave because pongs are overdue. |
| Those that came back, or went home later, skipped the lobby with ten subscriptions each. | Every move enters the lobby. | Not timed alone |
| 4,600 devices dialled home in one second, in the middle of the storm. | Devices that arrived as a crowd go home over 25 s. | With the row above, the storm's seen p99 went from 416 to 145 and 242, and its last board from 9.4 s to 5.7 and 9.9. |
| Every standby at the dead relay was dialled again elsewhere, many at Frankfurt. | None takes the place of one whose relay is down. | Dials in 15 s of the outage: 21,714 before, 7,339 after |

My first form of the first change was in the device: one that had been told of a queue ignored "busy" for 10 s. Frankfurt's own devices still fled, so the rule moved to the relay.

**The stall did not improve:** 2.3 s before, then 2.3 and 4.3 s, against a target of 1. Seen p99 in the first 10 s was 1,172, then 860 and 2,212. Three things limit it.

- The dead process's sockets take 0.7 s to close. It has 16,000, most of them standbys.
- Two regions keep Frankfurt's main thread 77 to 95% busy, so the crowd's first requests queue for 0.7 to 1.2 s.
- The test machine's network tunnel then uses 0.8 to 0.9 of a core. Some pongs take 2 to 5 s while the median is 200 ms and the main thread has time to spare, which looks like lost packets. I did not count losses.

While the relay was down, seen p99 was 134 before, and 1,163 and 148 after. The 1,163 was one such fit of late pongs, 19 s after the kill.
The excess over the path through the nearest survivor was the same to within 1 ms, against a target of 30. In the one run whose Frankfurt had room (74% busy, after a pause) it was 44.

## Silence and cut-offs

| The relay is paused | Frankfurt when calm | Longest stall | Seen p99 in the first 10 s |
|---|---|---|---|
| 0.3.0 | 84% | It never recovered: 524 violations | 28,443 |
| 23c026b, next on the same machines | 77% | 6.7 s, and 7.9 s later in the outage. No violation. | 4,850 |
| Before these changes, on quicker machines | 56% | 2.4 s | 1,012 |

Most devices are at their standby 0.5 s after the pause. The rest of the wait is the survivor's, as above, so the target of 1.5 s is missed.

For the cut-offs, the audit's load of 300 devices ran in turn with both releases, and was cut off for 12 s. The runs of 0.3.0 were void, because its devices made edits late.

| Longest wait, s | 0.3.0 | 23c026b |
|---|---|---|
| With two relays, the stall; devices beside all relays, as in the audit | 2.2 | 1.9 |
| The same; devices in their regions | 2.8 | 2.5 |
| With one relay, to see an edit; devices beside all relays | 2.8 | 2.3 |
| The same; devices in their regions | 6.7 | **4.4** |

The last is limited by distance. Noticing takes a second, trying nearer relays half of one, and the handshake, subscription and fetch six round trips of up to 260 ms. That explains about 3 s, and I did not trace the rest.

Two scripts failed when these changes shifted their random draws, and both showed older faults. A writer that had moved waited for a retry before it asked again what two relays hold.
And a device moved to a standby that had died with its relay, because that had answered a second earlier.

Sixty command-line watchers lost their network for 4 or 15 s behind a delaying proxy. All were at the nearest relay 30 s later and after a restart, but so were those of 0.3.0. So that rig does not show the old fault, and the simulator's script remains the evidence.

The audit's ten quick kills last 10 s, and six of them take all five relays. Its stall of 15 s did not recur when the lab played the same schedule: the longest save took 3.7 s on separate machines.
The simulator saves 1.7 s after the last kill. Nothing was changed for it.

## When every network is full

A tenth of `full/workday` on too few machines filled all five relays' networks. Devices dialled 5.9 million times in 75 s, and the system did not recover when the edits stopped.
In the simulator, 40 editors now share one line at each relay, and need several times its rate for 10 s.

| Times the rate | Until the last edit is saved, before | After | Dials before | After |
|---|---|---|---|---|
| 2 | 24 s | 16 s | 285 | 140 |
| 3 | 83 s | 30 s | 1,162 | 184 |
| 5 | Not in 900 s | 79 s | 13,532 | 434 |
| 10 | Not in 900 s | 350 s | 13,719 | 1,108 |

| Step, each on top of the last, at three times the rate | Recovery | Dials during it |
|---|---|---|
| None (an earlier form of the script) | 80 s | 886 |
| The pause between dials is a quarter of the trouble's length, and a session behind a queue is kept | 55 s | 149 |
| No request or poll of dates is repeated while a ping waits in a queue | 46 s | 15 |

The final form also holds back a writer's questions to witnesses. Each repeat had a new nonce, so the answers in the queue were useless when they came.
The backoff begins after 5 s, ends at a prompt pong, and ignores dials that are refused at once. So quick faults and restarts do not feel it.
A slower token bucket would have been simpler, but would leave no tokens for a second fault soon after the first. The large run has not been repeated.

## What standbys cost

In `workday`'s first minute, devices dialled about 500 standbys a second, and handshakes and greetings were 17% of a relay's samples. Much of that is because all come into use at once.
A device that is in a lull when its moment comes now draws another. A board that is edited once a minute then costs fewer than 12 handshakes an hour, in place of 30. `workday` was not timed again.

Standbys stay, since nothing else moves a viewer within 0.5 s of a silence, and a crowd's handshakes would come on top of the survivor's queue.
Pings are about 4,500 a second in `peak-slice`. Halving them for devices with a standby might save 2% of the CPU, but an editor whose own path fails would notice 1.5 s later, so I left them.

## A device that never synced

After overloaded `workday` runs, a device was sometimes still "catching up". One that left just as the last phase ended came back in the same instant, before the SDK's next turn.
The SDK then kept its session, against its documentation, and had no reason to report `Synced` again. It now drops the connection.
I found this by reading, from the times of the violations, and a test shows the fault. The overloaded runs were not repeated.
