# Owners recover by themselves

**An owner now starts subscriptions and questions within a budget, and the rest wait there.** That alone ends the collapse after a pause. A burst needs two more rules. The whole peak has not been run since.

## The problem

[Five paused owners stayed collapsed](bugs/owners-stay-collapsed.md), as a range did in [the whole peak](the-whole-peak-on-0.6.md). Several loops fed each other, and mending one had not helped.
All of them pass through one place: an owner handled every request of its gateways as it came, however late that made its heartbeats.

## The script

`crates/sim/tests/edits/collapse.rs` has one owner and two gateways in each relay, 60 devices in 500 groups, and ten edits a second. The owners carry that with 0.0025 of a simulated processor, and not with 0.002.
Each figure is the share of edits that were saved and seen by their teams within 3 s, in one run of seed 1. A row has the six spells of 10 s after the fault. Every run had 1.00 before it.

| A pause of 15 s, with 0.004 of a processor | | | | | | |
|---|---|---|---|---|---|---|
| 0.6.0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Only: a link's end does not count its own absence | 0 | 0 | 0 | 0 | 0 | 0 |
| Only: an owner lags just beside peers that have time | 0 | 0 | 0 | 0 | 0 | 0 |
| Only: a briefing's answers load no group | 0 | 0 | 0 | 0 | 0 | 0 |
| Only: the budget | .29 | .76 | .94 | 1 | 1 | 1 |
| **All that was kept** | .01 | .77 | 1 | 1 | 1 | 1 |

| Three times the edits for 30 s, with 0.003 | | | | | | |
|---|---|---|---|---|---|---|
| Only the links' rule | 0 | 0 | 0 | 0 | 0 | 0 |
| Only the rule for lagging | 0 | 0 | 0 | 0 | 0 | 0 |
| Only the budget | .01 | 0 | 0 | 0 | 0 | 0 |
| All but the rule for lagging | .06 | 0 | .10 | .31 | .56 | .96 |
| All but the damping | 0 | 0 | 0 | 0 | .09 | .70 |
| All but telling devices to expect a wait | .04 | 1 | 1 | 1 | 1 | 1 |
| **All that was kept** | .24 | .96 | 1 | 1 | 1 | 1 |

Every row but 0.6.0's also adds the node's own lag to the briefing's waits. During the burst about 21 of 30 edits a second are saved, most of them late.

## The rules

- **The budget.** Requests are priced with what they make the peers do. Sessions that the owner knows weigh three times as much as new ones. Edits never wait. A request that has waited keeps its place while its group's briefing is under way.
- **The damping.** The scheduler grants more after a turn with much work that cannot wait. Answers to readers are such work, so their grant fed itself, and turns stayed long. It now grows an eighth as much.
  With no growth at all, a pause at 0.003 took 10 s longer to clear.
- **The rule for lagging.** When all five waits hovered around 200 ms, gateways followed whichever owner had just dipped under, with 25 restarts a second for 60 devices. The owner decides, since it has its peers' heartbeats, so older gateways gain too.

## On the real programs

The tester's case has 2,600 devices, 100 edits a second, and one owner and two gateways in each relay. An owner needs 13 to 16% of a processor. These are single runs on a machine with a load average of 60 to 200, and only 0.6.0's had a violation.

| Fault | Each owner's share | Saved a second, 30 to 50 s later |
|---|---|---|
| A pause of 15 s, on 0.6.0 | 22% | 0, at 70 to 90 s |
| A pause of 4 s | 16% | 101 |
| A pause of 15 s | 16% | 101 |
| A pause of 60 s | 22% | 104 |
| Three times the load for 30 s, all of which was carried | 16% | 102 |
| All ten gateways restart at once | 16% | 101 |
| A pause of 15 s, with one node in each relay | 30% | 101 |
| A pause of 15 s, with eleven gateways in each relay | 30% | 101 |

## What lost

| Option | Why not |
|---|---|
| A credit that an owner sends to each gateway | Not built. It changes the wire, does nothing for older gateways, and must be shared among 155 links. |
| The gateway finds a move futile when most owners have strikes | It gained nothing beside the damping: .39 against .29 in the second spell. The restarts come before the strikes. |
| A briefing's answers load no group ([patch](owners-recover-by-themselves/unloaded-answers.patch)) | They had a quarter of the collapsed owners' profile, but were an effect: .71 with it and .77 without. |
| Queues of their own for edits and second opinions, and dropping repeated questions ([patch](owners-recover-by-themselves/three-queues-a-session.patch)) | The last two changed no figure by more than .08. An edit that waited for a briefing was saved before its device could carry missing epochs to the relay, which a test of stale relays caught. |
| Every request waits for its briefing, also at a node with time | The device then kept repeating its edit, which overtook the subscription, with the same result. |
| A paused node does not begin its briefing again | Not built. Its peers may have released a removal without it, whoever was to blame for the silence. |

## What it does not do

With 0.003, which is about 80% load, a pause takes 30 s to clear.

## A lasting excess of edits

**Batches are now spaced by four times what a node's wait exceeds 64 ms, up to 500 ms.** They were at most 32 ms apart, so a node with long turns sealed one in each, and all five paid its signatures.
The town typed 60 edits a second on 0.004 of a processor. Each cell has the prompt share in four spells of one run, and then in a calm one 10 s later.

| Rule | Separate gateways | One node a relay |
|---|---|---|
| Before | .93 .20 .24 .05, then 1 | .62 .04 .04 .24, then .56 |
| [A budget for edits](owners-recover-by-themselves/a-budget-for-edits.patch), with sessions in turn | .93 .14 .21 .04, then 1 | .61 .06 .04 .03, then .20 |
| The same at three times the price | .81 .01 0 0, then 1 | .33 .06 0 .02, then .10 |
| Twice the wait apart, and every class damped | 1 .82 .40 .85, then 1 | .41 0 0 0, then 0 |
| Twice the wait apart | 1 .94 .94 .97, then 1 | .99 .07 .10 .02, then .46 |
| **Kept** | .90 over 30 s, against .33 before | .99 0 .15 .24, then .66 |

We had guessed that the owner's own edits were the cost. The budget shows that they are not. The kept rule differs from the row above it in leaving a calm node alone.
It costs an edit up to 0.5 s while waits are long, and for some seconds after. It was not measured on real processes, and it does not help a node that also writes to every device's socket.

## A move of shards in an overload

An overloaded run with a move once ended with devices that lacked saved edits. We moved half of a relay's shards at five times the edits, on 0.003 of a processor.
In four seeds, devices lacked 480 to 934 of 1,500 edits when the typing ended, and none 20 s later. So they were late, and not lost. The script now ends with such a move.
The run on real processes [reported nothing either](moves-without-a-restart.md#under-faults) once it had time to come to rest, so this is no longer listed as a wrong answer.
