# Editors wait when a majority comes to need starved nodes

**Partly open.** It was found while nodes learnt to [step aside](../stepping-aside.md), and by the audit, whose editors stalled for 25 s with three relays up and two of them starved.

**How it showed.** In the simulator, five editors type five times a second, two relays get 0.2% of a processor each, and two others are killed. Editors stalled for 4 to 17 s in eight runs.

**Cause.** The starved nodes took no batches, so each had a gap. When the healthy relay missed its two peers, it sent them every batch that still lacked a third receipt. They signed each one twice: once covering nothing, and again when the gap was filled.
Their turns then lasted over 2 s. In the worst run the healthy relay took them for dead, called itself busy for want of a majority, and so turned away the devices that were fleeing from them. It also sent the batches again at each return.

**Fix.** A starved node signs no receipt that covers nothing. An origin sends a slow peer an old batch only if an edit in it is unsaved.

The table gives the longest stall, over eight runs of that case and six in which relays restart in turn beside three starved ones and one loses its disk. The last column counts failures in nine runs of the test with one starved peer.

| Changes | Two of three starved, s | Restarts, s | One starved peer |
|---|---|---|---|
| None | 17.0 | 8.6 | 7 |
| A: no empty receipts | 6.8 | 5.4 | 2 |
| B: a slow peer may be silent for 2 s more | 6.0 | 4.0 | 7 |
| C: batches for a slow peer are spaced by half of its wait | 14.2 | 6.8 | 7 |
| A, B, and no old batches at all for a slow peer | 10.0 | 3.8 | 4 |
| **A, and only unsaved old batches** | 6.8 | 2.0 | 3 |
| That with B | 6.8 | 2.6 | 3 |
| That with B and C | 5.0 | 3.6 | 3 |

B treats the false deaths, which A removes at their source, and it would notice a real death later. C delays every edit by up to a second. Both are kept as [a patch](starved-node-saves-slowly.patch).

**Cost.** An edit that was saved just before a starved node became the third relay gets its third receipt only when its author sends it again, after about 8 s.

**Still open.** The unsaved batches of the 1.2 s in which the deaths go unnoticed are small and many, and each costs a check and a signature. Authors send the same edits again after 2 s, on top of them.
The origin could gather them into one batch. We have not tried that, since it would sign for records a second time without their authors' asking, which needs its own review against removals.
With all five relays starved, the first saves after an outage of 20 s come after 6 to 8 s, and none of these changes alters that. The backlog does clear.
In a trace of each of those two stalls, relays sent one another slightly more witnesses than receipts (156 to 138, and 214 to 204), and each costs a signature. Sharing or putting off those has not been tried.

**Tests.** `crates/sim/tests/edits/starved_majorities.rs` has three that pass and two that are expected to fail. So is `a_starved_node_saves_edits_promptly_once_it_is_the_only_other_relay`, in `overload.rs`.

## Putting off witnesses

We traced the first run of `editors_carry_on_when_two_of_the_three_relays_that_are_left_are_starved`. The starved nodes got 25 batches each in the second second, and sent their first receipts in the fourth. Meanwhile each signed 10 to 16 witnesses a second, of the 20 or so signatures that it has time for.
Every edit that builds on a recent one asks for those. So we had devices ask nothing while their oldest record lacked its receipts for a while. The table gives the median and the worst of nine runs' longest stall, in seconds, where 10 is the whole run.

| Devices stop asking after | Two of three starved | One of five starved relays is silent |
|---|---|---|
| Never | 4.0, 4.8 | 4.4, 7.2 |
| 600 ms | 4.2, 10 | 8.8, 10 |
| 300 ms | 4.8, 9.0 | 8.6, 10 |

That is worse. We take it that a starved relay's receipts are always that late, so a device that goes on typing hardly ever asks, and its edits need those answers to be saved. [The patch](starved-node-quiet-witnesses.patch) is not in the code. Signing one witness for many askers is still untried.
