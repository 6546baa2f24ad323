# Making devices settle

**Devices now dial about a quarter less under load, and a queue no longer takes one from its nearest relay.** No small run shows a shorter tail for it, and none shows the loop of the whole peak, so only a whole can say whether that is gone.

## The problem

At [the whole peak](the-whole-peak-on-0.8.md) the relays were never calm again after one was killed. Dials rose from 22,000 to 110,000 a second, and up to 40% of devices were at a far relay, 125,000 of them for being `Nearer`.

The lab now counts dials by reason, calls a move to the nearest relay `Home`, and files an absent device under what took it from home. That and reading showed the following.

| What we saw | Cause |
|---|---|
| `Nearer` led away from home | After a new network, or at a review, four late pongs raised the figure for home. All other figures were then derived from it, so a relay 91 ms away could beat a queue of 150 ms. |
| `Nearer` seemed to, and did not | The table named a device's last move, so one that had fled to a third relay and come back to the second counted too. The whole's counts cannot tell the two apart. |
| Surveys | Each review of a device that was away, and each new session of one on a slow line, dialled every relay that the triangle did not rule out. |
| Tours by `Stuck` | A sync needs most of a cell, so under load it is late everywhere. Home's first strike ends after 3 s, before the refuge can be found stuck, and its second lasts 60 s. With a strike, any late answer counted as stuck. |
| No budget to speak of | A device could make one optional dial a second. |
| Nobody went home | Each time that home was named as ready again, a new random wait was added. |

I had expected most calm dials to be needless. They are not: of 865 in a calm phase, only 16 were surveys. Each new network or board costs two.

## The rules

`roaming.rs` and `settling.rs` in `crates/link` have them.

1. **A distance only falls.** A relay that seems further has the device time the likeliest other one, unless it is away or sees load. It forgets its figures if a round trip is clearly shorter than ever, if another relay is as near as home was, or after five minutes. The marks for stale figures are gone.
2. **A device that is away explores nothing,** and routine surveys grow rarer by place, where each session began them anew.
3. **Optional dials have a budget.** A dial costs 5 s, and a handshake under load 25 s more. A better standby or a survey may run up 90 s, home or a missing standby 150, and an escape 210. A new board or network gets two for nothing.
4. **Lateness is borne** for 20 s, doubling to 160, once a move has not helped or a third relay is busy too. That holds only under load, and once for each session, since a relay may feign load.
5. Under load a second strike lasts 10 s, a watched device pings a third as often, and no standby is replaced for a nearer one.

*Load* means that in the last 15 s a ping waited 150 ms, a node said that it is crowded or turned the device away, or a third relay was busy.

## Figures

In the simulator, `settling.rs` has five scripts. Four fail with the earlier link, and the fifth guards a device that really travels.

| Script | Rules | Before | Limit now met |
|---|---|---|---|
| Home's queue is 150 to 400 ms after a new network | 1 | It leaves | No move, 2 dials |
| A slow line wakes eight times | 1, 2 | 32 dials | 12 |
| Every relay is late for five minutes | 3 to 5 | 50 moves, 70 dials | 6 and 10 |

[This workload](settling/tight.toml) has 6,100 devices on ten nodes with 7.5% of a processor each. At 30% hardly a device moved needlessly, and at 13% few did. Even at 7.5% nodes recover by themselves.
These are **single runs**, summed over the 70 s from the kill on. The last build also has that day's changes to relays. No rule has a figure of its own on real processes.

| | Before | c194a0c8 | 6128da62 |
|---|---|---|---|
| Dials | 27,702 | 21,481 | 19,997 |
| Of them, for `Nearer` | 8,093 | 1,269 | 669 |
| Moves for `Stuck`, `Busy`, `Nearer` | 1,785, 669, 1,154 | 1,426, 245, 246 | 936, 227, 328 |
| Away after the storm | 1,446 | 1,604 | 1,447 |
| Away 20 s after the load has gone | 179 | 319 | 13 |
| Seen p99 in the storm, and after the silence, ms | 745, 885 | 762, 893 | 455, 983 |
| Catch-up p99 in the storm, s | 17 | 15 | 22 |

An eighth of the peak on rented machines played the first version, with others' changes, and the day before's build. Dials fell from 153,000 to 95,000 at the peak, from 223,000 to 170,000 in the storm, and from 213,000 to 91,000 beside two slow nodes.
The tails differed both ways by no more than the hosts' noise. More devices were away after the storm, 15,200 against 6,500, and the silence was worse, 4.6 s against 2.0.

## What failed

- **Waiting 2 s longer for a silent relay** after a false alarm ([patch](settling/bearing-silence.patch), with 1 s). A model tester found that it lengthened a real failure's stall from 2.6 to 4.6 s. So `Overdue` moves a device as before, and only the slowest recent answer makes it rarer.
- **Bearing every `Stuck` under load.** Two scripts rightly want a relay that only claims others' load to be doubted within 16 and 25 s.
- **Bearing any slow refuge.** It may be the only slow node, having just taken in a crowd. One further move is now free unless a third relay is busy.
- **Charging in full for a dial that is turned away,** and ranking a missing standby with surveys. By reading, these explain the eighth's late homecoming and part of its silence.
- **Calling a move futile only at the refuge.** The device was home again before that, and still moved eight times in five minutes.

## Coming home after a crowd

With these rules a quiet `workday` had a seen p99 of 100 to 145 ms in most runs, against 50, and [three quarters of that tail were detours](what-does-not-follow-edits.md). Reading found two likely causes.
A device looks for home once as it is first used, which in the lab is within the set-up's crowd. And what the crowd had used of its budget still held back surveys afterwards.
Now it looks a second time, at least 16 s later, once it is in use and sees no load. Such a device's surveys wait for no budget. A script in `settling.rs` fails without the two changes, which have no figures of their own.

These are **single runs** of `workday --time-scale 0.25` without its large teams, at real-time priority beside builds.

| | 30293ce5 | With the changes |
|---|---|---|
| Away for `Start` after the warm-up, and 15 s later | 60, 29 | 110, 22 |
| Dials for `Nearer` in those 15 s, and all dials | 803, 14,421 | 1,234, 13,240 |
| Seen p99 in them, ms | 48 | 48 |

So four in five came home, against one in two, but more were away at first. **The long tail did not show in either run, so it is not known to be gone.** It needs a fast set-up: with nodes or workers pinned to few cores, no device began far away.

## What is left

- Three in four dials for home come to nothing while home is busy, and as many standbys are dialled as before. The budget bounds both.
- At an eighth, 30% of calm dials replaced a standby by one at another relay. The table now splits those into `StandbyFollows`, `StandbySpreads` and `BetterStandby`, which no large run has shown yet.
- A device that is stuck in a late cell now waits there. That may be why the storm's slowest catch-up rose.
- The model tester saw a stall of 4.3 s, against 1.5, when a disk filled just after load. That was on the first version, and is not traced.
- Questions to witnesses do not grow rarer under load.

## Two ways in which a liar gained

The second version's rules failed two older scripts, which only the whole suite plays. In both, a relay feigns load.

| Script | Cause | Fix |
|---|---|---|
| `a_relay_that_only_claims_a_full_network_is_left` | A relay's own word that it is busy made its cell count as late. | That takes a queue or a crowded session again. |
| `a_liar_gains_no_time_by_restarting_the_session` | The device gave up the old key in time, but bore the relay's restarts and so did not learn the new epoch. | Load excuses nothing for 15 s after a restart. |

Switching single rules off found the first. Taking back the two rules behind the second made devices move too often again. [The last whole run](the-last-runs-of-0.8.md#the-whole) predates both fixes, and the second look for home.

## The calm day on the last code

`workday --time-scale 0.5` ran in turn with 0.7.0 on 32 cores, with fresh seeds. Seen p99 was 57, 77 and 69 ms on 95d1099b, against 58, 49 and 46. It had been 103, 100 and 131 on 30293ce5, on another machine, and 49 to 54 before these rules.
So the second look for home probably took back most of the regression, but not all. Between 30 and 56 devices were still away for `Start` at the end, against 95 to 256.
