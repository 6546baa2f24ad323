# Failing over at the peak

## The problem

When a relay dies at the peak's load, each node of the nearest survivor gets 6,300 more devices. Editors stalled for 5 to 9 s, against a target of 3.
[Earlier tries](the-peak.md#a-relay-dies-at-the-peak) had guessed at the cause and timed the whole.

This time I looked first. [two-regions.toml](failing-over-at-the-peak/two-regions.toml) keeps only the two regions that matter, so it runs in a minute on 16 processors.
[trace.patch](failing-over-at-the-peak/trace.patch) logs every message of one device in 32.

| Seconds after the connection broke: median, worst | Before | After |
|---|---|---|
| The survivor's challenge | 0.7, 1.6 | 0.5, 1.0 |
| Admitted | 1.1, 1.9 | 1.0, 1.5 |
| The first answer to a subscription | 2.2, 6.1 | 1.05, 3.8; the late ones have no board open |

**Wrong guess:** I had blamed the 6,300 handshakes, and meant to spread them over two relays. They were over in 1.6 s. Two other things took the time.

- **Our own lobby.** It let in about 340 requests a turn, and turns had grown to 100 ms or more. Two of each device's three requests were for mail, and each of those led to three signed witnesses.
- **One thread.** The main thread was full for the whole outage, and 52% of it was the `send` system call. The machine's other processors were idle.

## Options

| Option | Verdict |
|---|---|
| The device subscribes to its mail 5 s later | Tried and removed before. It delays mail after every failover, crowded or not, and leaves closed boards' subscriptions in the way. |
| **The gateway holds back only what can wait** | Chosen. Mail and closed boards queue, and all else passes. With no crowd nothing waits. Requests for one topic keep their order. |
| Nothing of such a device waits | Not tried. It triples the witnesses that are signed in the worst second. |
| **A device that has only just lost its session also counts as hurried** | Chosen. Before, one whose board had been quiet for 15 s joined the slow line, and stalled 6 s if somebody then edited. |
| A second node on each machine | Measured earlier: 0.25 cores a node, all the time. |
| A thread that owns the sockets | Not built. Every delivery would cross threads at every load, and reads need the same TLS state. |
| **Other threads help with a turn's writes once there are 128** | Chosen. A calm node hardly wakes them (0 to 2% of a core). |

The hurried line's share of a turn went from eight to four, since what is left in it can wait.

## Measured

On that workload, in single runs with other work on the machine, the longest stall went from 6.3 s to 2.1 s. Seen p99 in the next 8 s went from 479 ms to 23.

On `peak-slice.toml`, with the machine to itself, two runs of fc84bf8 stalled for 1.5 and 2.0 s. Three of 484dfba, earlier that day, had stalled for 5.3 to 7.6 s. Old and new were not
run in turn, and the lobby's share of the gain was not separated from the writers'. A paused relay stalled one writer for 3.6 s on the small workload. The sampled editors had all saved within 2.5 s,
so it was probably one that had not edited lately, and so pings seldom.

The first version joined its helpers as a scope does, so a helper that got no processor held up a turn whose writes were all done. A review saw that. Connections are now lent
to whichever thread takes them, and the turn waits only for those.
