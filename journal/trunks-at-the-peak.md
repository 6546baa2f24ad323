# Trunks at the peak: four faults, and turns that visit every trunk

At the [whole peak](the-whole-peak-on-0.7.md) a node had 117 trunks. A model's reading of our code against quinn's source then found four faults, and reproduced each.

The figures are ms above the link's delay for live frames, from `cargo bench -p tessellate-node --bench trunk` with 15 s a run. Old and new ran side by side, three times, in test builds on a machine with a load of 150 to 250.
That load also stalls the emulated link, which then reorders more than it was asked to.

## Devices' traffic held up heartbeats

Without `send_fairness`, quinn lets a stream that has begun keep the connection until it is empty, whatever the priorities. The sessions' stream may hold 32 MiB.
Fairness alone would make all live streams take turns, and so all end late. So fairness is on, and each stream has its own priority: its channel first, and then its age.

| 4 s of sessions at 80 Mbit/s, on a path of 40 | Median | p99 |
|---|---|---|
| Before | 398, 930, 899 | 7,569, 8,274, 8,245 |
| After | 45, 119, 80 | 574, 464, 409 |

What is left is the path's own queue of 200 ms, and the losses at its end. Rationing sessions like bulk would shorten that, but would need an estimate of the path that is right when nothing has tested it.

## A path that reorders collapsed

quinn's receiver discards any packet that 128 later ones have overtaken, and has no setting for that. We send a turn's packets in one burst, so a little jitter lost most of a large one.
The controller took that for congestion, and the backlog made every later burst large.

| Each row adds to the last | 10 MB/s with 5 ms of jitter | Frames of 1 MB with 1 ms of jitter: median |
|---|---|---|
| Before | All 37,500 frames missing at the end | 66 to 70 of 75 missing |
| After a heavy loss that follows a large burst, at most 64 packets in 4 ms, and that first loss cuts no window | 32,300 to 35,800 missing | 76, 152, 3,697 |
| Bursts of 96 that are followed by a wait in proportion, since three fixed bursts could still mix | 24,600 and 27,800 missing | 79, 230 |
| On such a path, and without a queue, the window never falls below 1.2 times what gets through | Medians of 10, 13 and 197. None, none and 2,044 missing | 68, 73, 75 |

**Wrong guess:** that spacing would end the loss. It brought it down to about a tenth, which is just what the controller calls heavy. The floor under the window is what ended the collapse, and we did not try it without the spacing.
The p99 is still 400 to 900 ms, since discarded packets wait for a resend. Live frames beside QUIC, with a wider window of their own, would end that.

A model tester read three faults out of that. A spaced trunk sent 96 packets a *turn*, so an overloaded node would have throttled itself. A paused peer's full socket set the spacing for five minutes, also within a relay. And it could hold back the notice that a node is stopping.
So local trunks, closing ones and nodes with turns of over 16 ms space nothing, and the memory is a minute. The table was not measured again.

A path that loses 1% at random is unchanged: p99 was 14, 22 and 25 against 14, 15 and 24. An earlier three runs at a higher load had 47 to 55 against 29 to 32, which we could not repeat.
Beside bulk at twice the path's rate, p99 was 116 to 160 against 63 to 146.

## A least round trip never rose

A route that grew by 60 ms, or one sample that was too short, looked like a queue for good, and that turns parity off. After 10 s without heavy loss or bulk, the least round trip of that time now replaces the old one.
This has a unit test, and was not timed.

## A restarted node reset 50 trunks a second

That is quinn's default, and with 150 peers the last was heard again after 3.1 s. With no interval the reading's trial had all back in 0.3 s. A reset is smaller than the packet that it answers, and only our own connection ids get one.

## Turns

Each read of the socket polled every link, and each turn went through them five more times. `Links` now keeps those with input, those with output and a sorted set of deadlines, so a turn costs by the trunks that it uses.
A trunk that carries no frame ends after 30 s, in place of 120. Neither was timed alone, since one machine has no busy node with many trunks.
