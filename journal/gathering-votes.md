# Gathering the votes of shards that move too fast

The first design forked groups, and was undone before any release had it. [The patch](gathering-votes.patch) keeps it. [The second](#the-second-design) forked a group too, and [remains only as a check on a vouch](#why-the-second-was-undone).

## Problem

An heir trusted only the last owner's votes. After two maps in quick succession that owner had none, so the relay counted as having lost its disk while every vote was on one of its disks.
With three such relays a group stopped for good, in 6 of 6 runs by a model tester. The simulator's search stopped at its very first sequence.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Sign no map during a move. | The commands now do that, but `--unchecked` has to exist for nodes that are gone. |
| Keep the keeper's claim when shards come back. | It is wrong if the node in between has voted, and does nothing for a third node. |
| Ask three peers whether another node has announced itself. | The asker's own new announcement can supersede that one before they answer. A node that wakes also announces itself without ever voting. |
| Have the node in between say that it never voted. | It may have voted in some groups, and may have signed receipts. One that slept through the maps does not know that it was the owner. |
| Follow the tenures back to a disk that was whole, and merge every disk since. | It needs no knowledge of who voted. Any node's sight of a map or a plan names the owners. |

It ran only after a recovery had stalled.
An empty disk spoke for tenures after the first map that it learned, and for all once three relays knew of no earlier life of its node.

## A wrong guess

The first version forked a group in the last of the 48 sequences. A group kept one report for each relay, and one flag for "the keeper's report is merged", which was enough while a shard had one keeper.
With two, one keeper's report passed for both. Each report now names its node. The search found this only because its groups hold a change that is chosen and unseen.

## Why it was undone

A model tester forked a group in two ways on the real programs, each in 3 of 3 runs, where 0.6.0 waits. None of the 48 sequences had lost a disk.

Gathering needs each node in between to say "this disk has all that I did in that tenure". For a node that never voted, that is a claim about every other disk that it might have had. We looked for a positive proof of it.

| Ground for the claim | Why it proves nothing |
|---|---|
| Three relays know of no earlier life of the node. | A ledger drops a life that a later one supersedes, as the third option above had said. This was [the first fork](bugs/gathered-votes-fork-a-group.md). |
| The disk learned a map from before the tenure. | An emptied disk can learn an old map afterwards, from a stale sibling. This was [the second](bugs/emptied-node-with-old-file-forks-a-group.md). |
| The disk was in use before the tenure, and shows no sign of loss. | So does a backup that is restored across a reboot. It has the same bytes as the disk of a node that was switched off all along, so no row can tell them apart. |
| The earlier owner saw this very disk under its own map. | That owner may itself have missed the later maps. |
| The disk had a first boot, and has been proved current at every start since. | This one is sound. But added nodes start as lost, and any reboot ends it, so it would hardly ever apply. |
| The operator signs the disk's id into the map. | It rules out emptied disks. Against restored ones it needs proved starts too, so it would mend only pauses and crashes. It changes the signed map, and was not built. It is the next thing to try. |

These were judged by argument, apart from the first three.

## Why the rule that remains is safe

It is 0.6.0's. A keeper offers votes only if its disk recorded, when it gave the shards up, that it was intact for them, and in which map and life (`Kept`). An emptied disk has no such row, and a disk that is known to be old disowns it.
The signed map must show that no tenure lies between that map and the heir's. So a backup from before the keeper's tenure offers nothing, and neither does an earlier owner. No node ever speaks for a tenure of which it has no record.
An heir without an offer answers no recovery until three other relays have answered its own. Any three of the four others include a voter of each chosen value.

One limit is older than gathering: a backup from within a node's own tenure, restored across a reboot, passes for intact. It counts as a faulty relay.

The price is the wait that this entry began with. If three relays force a shard on before its handover has ended, it stops until operators vouch. The commands refuse such a map without `--unchecked`, and `status` reports the shard.

`no_short_sequence_of_maps_lets_an_emptied_or_restored_disk_answer_for_lost_votes` plays 30 sequences in which the node in between votes and then loses its disk. With gathering it failed at the third, a backup restored across a reboot, which is one more way to the fork. Its first sequence, with an emptied disk, passed even then, so it may not meet the tester's two ways. Any further attempt has to pass it.

## The second design

Every option above asked how one relay could prove that it has all its votes, and none can. But the proof is needed only because recovery hears three of four peers, among whom there may be just one voter.
If it hears all five relays, it hears all three voters. So gathered votes now never count towards a majority, and no node claims anything about a disk that it may have had. [The manual](../docs/consensus.md#gathering) has the rule.
The first design forked with one hidden loss beside one lost disk. This one needs all three voters to lose the vote, and then no rule could find it.

What is left to choose is when to wait for good instead, as 0.6.0 did after three lost disks.

| Option | Outcome |
|---|---|
| Always go on once all five have reported. | Three emptied disks would fork a group silently. So would three paused nodes that their maps had dropped, with no disk lost. |
| Require a disk that was once whole at each relay. | That mends the first case and not the second. |
| Also require every later life to be on a gathered disk. | Chosen. A node votes only after three relays have recorded its life, and ledgers now keep each node's last life. This is only a further guard, so a life that is forgotten does no harm by itself. |
| Allow no lost relay at all. | Two hurried moves beside one lost disk would stop a group, within the tolerated faults. One is allowed. |

A vouch is now the same kind of report. It used to make a disk intact, so one wrong vouch beside one lost disk forked a group. Asking peers for this relay's newest vote would not have helped, since they keep no votes of others.

With one of three disks in between lost, in each of three ways, the group went on with the chosen change. With all three lost nobody voted. The 30 sequences that broke the first design pass, as do the 48 that began this entry.
The price is that gathering and vouching wait for all five relays.

## Why the second was undone

It let a relay count if no loss was *known*: one of its disks had been whole once, and no later life was missing. A model tester [hid a life](bugs/reboot-hides-a-dropped-voter.md) with a reboot, and the group forked where 0.6.0 waits.

| Option | Outcome |
|---|---|
| Date a whole disk by its last finished recovery. | It should mend the tester's case, and was not built. A backup that is restored across a reboot still has the bytes of a disk that was off all along, so it proves no more. |
| Go by the peers' ledgers. | They show that a life began, not that a disk has its last vote. They can be restored too. |
| Count every relay as lost that is neither intact nor vouched for. | Chosen. [The patch](gathering-votes-by-traces.patch) keeps the rest. |

A recovery by gathering now needs three relays that are intact or vouched for. In 0.6.0 those three would have answered the other two, who would then have answered them. So gathering goes ahead only where 0.6.0 does.
It merges those three reports and two more, so it finds every vote that 0.6.0 finds. Nothing follows any more from the absence of a trace.

That needs a vouch to age as it did in 0.6.0. It is now void once its shards move, and an heir ignores a sibling's vouch from before a life of its own that it has lost. Both were found by reading, and have no test of their own.

The price is the wait that this entry began with.

## Why no third design was tried

Take two runs. In both, three relays force a shard on to second nodes and then back, and those nodes announce a life and are later rebooted. In the first run they never vote. In the second they choose a change that only its proposer learns of, and their disks are then put back to before the vote.
Every disk and every later message is the same in both. A rule that lets the group go on in the first run forks it in the second, where release 0.6.0 waits.

The second run has more faults than are tolerated, so this does not show that the guarantees forbid going on. It shows that no rule can go on by itself and also never fork where 0.6.0 waits. We hold to the latter, since a fork cannot be undone and a vouch ends the wait.
The argument does not cover second nodes that never announced a life, or that are proved current. The first case would rest on no ledger ever having dropped a life, and those of 0.6 do. The second needs the disk's id in the signed map, as above.
