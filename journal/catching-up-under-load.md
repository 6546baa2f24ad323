# Catching up while short of processor time

## The problem

The audit loads relays that have one core each. There a drain took 30 s, a replaced operator had not caught up after 60 s and stalled
editors for 23 s, and an empty disk stalled them for 5.9 s. On a quiet machine none of it showed. Each cause was a
rule that is right for a node with time to spare, and that feeds on itself without.

This entry was written afterwards, from the commits. The steps were not measured one by one.

| What fed on itself | Now | Commit |
|---|---|---|
| A turn read until the socket was empty, which it never was. Turns took seconds, trunks timed out, and repair took one step a turn. | Reading is cheap, so frames are read and queued. Live frames get 40 ms a turn, and repair 4 ms or as much as they took. | fddf824 |
| Batches that had waited were still handled one by one, at two signatures each. | After half a second they are all dropped together. One pull fetches the records of hundreds. | fddf824 |
| A node that was merely behind pulled records that were in its own queue, and then checked them a second time against the disk. | Needless pulls triple the wait before the next, up to 2 s. Repeats are checked 1,000 times a second at most. | 4b52d67, 2eb42cb |
| That patience then delayed the pulls after a real outage. | An outage resets it for 3 s. | a05cfe5 |
| Acknowledgements wait for a turn to end. Congestion control took that for a full link, and cut repair to a tenth of its least rate. | Nodes tell each other how long their turns are, and that much delay is excused. | 438e282 |
| Jitter still shrank the estimate of a link, and live frames then used all of it. | Without a long queue, repair gets at least 30% of what the other lanes send. | 5de863d |
| Every gap is met in its origin's batches, so one origin got all urgent pulls. | Another relay stands in when that one's window is full. | a05cfe5 |
| A topic is pulled from one peer at a time, so a slow peer kept many topics from the quick ones. | Each peer has a window of 0.5 to 4 MiB, which follows how promptly it answers. | 0f59d92 |
| An empty node spent its time on batches that could not fit onto anything. | While overloaded and not yet recovered, it takes no batches for 1.5 s at a time. | 0f59d92 |
| Editors stayed with a relay that answered pings and saved nothing. | After 1.2 s they leave one that says it is busy, but only for one that is not. | 09764cd |
| When a majority came back, every writer moved or sent its outbox again at once. | Devices stay, and spread their resending. A liar can use that excuse for a sixth of the time. | 0707f5a, d882e4b |

## What was not done

- **More threads for repair.** These nodes had no processor to run them on.
- **Slowing writers to the slowest relay.** One slow operator could then throttle everyone. Only devices that send in bulk are braked.
- **Longer timeouts.** They would have hidden the first row, and cost the 3 s failover.

## Outcome

The [audit](audit.md) at 5de863d, on separate one-core machines. It is one run, and was not void.

| | Before | Now |
|---|---|---|
| A drain | 30 s | 4 s; editors stalled 0.6 s |
| A replaced operator | Not caught up in 60 s; stalled 23 s | 8 s; stalled 1.4 s |
| An empty disk | Stalled 5.9 s | Stalled 1.3 s |

The hosts were quieter on the second day, so part of the gain may be theirs.

## Viewers at a node that cannot serve them

On hosts that took a fifth of the core, the audit had a viewer see nothing for 13.5 s while an operator was replaced. It ended when the new node had recovered its groups. Saves
took under 4 s, so the device had no reason to leave. Two changes followed, each with a test in `crates/sim/tests/edits/stalls.rs`:

- A node calls itself busy until it has recovered its groups, so nobody comes home to it before.
- A device whose board has delivered nothing for 1.2 s asks a busy relay again, and leaves if it has said so for 0.9 s. One busy answer would not do: after all five
  restart every device would dial four other relays.

The same faults then gave 3.8 s, so the audit still fails. Its second list also took 52 s to recover from four full disks, against 7 s before, on slower hosts. To see whether these
changes did that, I ran both builds side by side with all five relays on one processor and four disks full for 12 s. At 1,250 edits a second the longest stall was 19.7 s without them and 21.2 s
with them. At 2,250 neither had recovered when the run ended, in two runs each. So starvation alone is enough, and a small cost of the changes is not ruled out.

Those starved runs ended with hundreds of violations, nearly all for work that was not done yet. Some were of `removal_holds`, so I read eight histories. In seven the device had been added again,
and the checker did not count that because the asker had no outcome yet. In the eighth a removal took 6.7 s, and the removed device got an old-epoch edit that was made just after someone was told. That fits
relays that lag by more than the 2 s for which a removal waits, which was [scripted and mended later](enforcing-a-removal.md#a-relay-that-is-late-and-not-silent).
The checker now takes the epoch of such an add from another member's roster. The added device's own word would have excused a real leak.

## What is left

The same audit, on hosts that took 18% of the core, had three nodes on one core during a shard move, and an editor saw nothing for 3.1 s. The long waits came
2 to 7 s after the new node started, and were for seeing: saves in the same seconds took 0.4 to 1.3 s. Gateways use their own relay's owner as soon as it
answers, although it is empty and passes on no live record until it has pulled that board. Saves that succeed give a device no reason to leave.

The fix should be for gateways to keep using another relay's owner while their own says that it is catching up. That needs a word in the link's frames, a rule for
when all five say so, and the same for an owner in the gateway's own process. It was [built later](starved-nodes.md). The changes above help only where the gateway is itself
the busy node. An owner that ignores probes would not help either, since a new node is never probed.
