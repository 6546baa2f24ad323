# The storm on one machine

## The problem

The storm met its target on [13 machines](a-storm-on-many-machines.md), and on one it had risen by 46 to 83 ms. We wanted a run that anyone with 32
processors can repeat. The workload is unchanged.

## Layouts

Each row is one run at full size, in a release build, and none had a violation. Seen is the excess at p99, in ms. Bytes served were 1.02 or 1.03 times those needed in every valid run.
The columns count processors. Rows with * ran with `MIMALLOC_ALLOW_THP=0`, since a node turns huge pages on while it repairs. We saw no clear effect of that.

| Links | Live devices | Four relays | Returning relay | Crowd | Seen: calm, storm | Last board | |
|---|---|---|---|---|---|---|---|
| 2 | 3 | 7 | 10 | 10 | 967, 1,655 | | Void |
| 3 | 4 | 8 | 8 | 9 | 220, 305 | | Void |
| 24, shared | | | | 8 | 13, 133 | 21.8 s | The host took 152 processor-seconds. |
| 12, shared | | | 10 | 10 | 58, 167 | 19.0 s | |
| 17, shared | | | 8 | 7 | 14, 168 | 28.0 s | |
| 2 | 9 | 7 | 8 | 6 | 12.9, 24.6* | 31.3 s | The crowd was too slow. |

Then, with the fix below:

| Links | Live devices | Four relays | Returning relay | Crowd | Seen: calm, storm | Last board | |
|---|---|---|---|---|---|---|---|
| 1 | 8 | 8 | 8 | 7 | 12.5, 20.2 | 26.2 s | |
| 1 | 8 | 8 | 8 | 7 | 13.2, 26.9* | 24.2 s | The host took 2 to 3.5 processors during the storm. |
| 2 | 8 | 8 | 7 | 7 | 12.1, 13.1* | 22.0 s | Chosen for `scripts/storm`. |
| 2 | 10 | 10 | 10 | Idle time on 20 | 12.0, 15.7 | 29.4 s | |
| 2 | 10 | 10 | 10 | Idle time on 30 | 12.0, 18.9* | 20.2 s | |
| 1 | 8 | 8 | 8 | 7 | 12.6, 14.1 | 22.8 s | **Pacing off.** |

The first guess, three processors for the live devices, was far off. Those 2,000 full devices take six, with a flat profile. Pooling them with
relays was much worse than dividing the same processors, even at 70% use. We did not find out why.

## A defect that it found

A restarted owner told gateways that it lagged until it had been calm for 2 s, or had repaired everything. A log of each tick, at half a node's load, showed one level on its live
boards 1.2 s after its start and lagging until 1.8 s. At full load the rule gives about 3 s, and the crowd comes at 2. So the crowd was routed to other relays'
owners and back, and editors came home inside the storm. A lag that is only presumed now ends after 0.4 s of calm. The runs before and after differ in
layout too, so they do not measure this alone.

When editors come home decides the result. In the two runs that rose by 8 and 14 ms, most were still away for the storm's first one or two seconds.

## What one machine cannot show

With pacing off the target was met too. Seven processors read 50,000 boards more slowly than the relay can serve them, and loopback has no narrow link, so the crowd
paces itself. This run shows that the relay stays prompt at that rate. That pacing is needed shows only on separate machines, where the rise was 526 ms without it.
