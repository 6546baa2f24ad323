# What a share waits for

## The problem

In 15 of 100,000 seeds a newcomer got deleted text, although adds [wait for a renewal](renewing-snapshots.md). The newcomer's events tell the causes apart.

| The newcomer | Seeds | Cause |
|---|---|---|
| merges both edits, and the founder's list of devices changed during the add | 9 | [A used link code](bugs/used-link-code-ends-a-renewal-wait.md) |
| loads two snapshots, of which one ends between the edits | 3 | [A racing snapshot](bugs/racing-snapshot-holds-deleted-text.md) |
| gets edits from before and after a rebuild of the founder's board | 3 | [An overwrite during a rebuild](bugs/overwrite-during-a-rebuild.md), once with [a relay that was behind](bugs/sharer-at-a-lagging-relay.md) |

## Racing snapshots

The old rule was that some confirmed snapshot covers each deletion. Relays offer every confirmed snapshot that no other includes, so the rule is now that every such snapshot, and every such proposal, covers them all.
One that does not is *stale*. `Coverage` lists them in a row for each board, which is written for a notice and never for an edit. It replaces the share's own tracking of notices.

| Option | Outcome |
|---|---|
| Any two snapshots that do not include each other call for a third. | Not built. Two devices that share at once would race again and again, though both cover all deletions. |
| Only confirmed snapshots count. | Not built. In seed 95073657 the founder confirms the rival 9 ms after it has read its own renewal's confirmation. |
| Proposals count too, and writers decline stale ones. | Built. The script leaked in 10 of 10 runs before, and in none of 30 now. |
| A writer that declines makes a new snapshot at once. | Not built. Each relay asks a writer, so up to five would race again. |
| Relays keep the rival from the newcomer. | Not built. The newcomer needs the rival's other records, so relays could neither hide nor trim by it, and they cannot tell which of the two lacks a deletion. |

The first version took a notice's heads for all that its snapshot covers. Seed 95073657 still failed: a notice has only a mark for the logs that it retires, so the rival seemed to cover nothing and to be included.
Each entry now has two bounds. It covers at least what it and its bases name, and at most what the device had read when the notice came. With retiring in the script, 1 of 10 runs still leaked,
until a writer also remembered the full heads of the snapshot that it had just confirmed.

That left a gap. The sharer may finish before it hears of the rival, while the rival's confirmer has not heard of the renewal. With both of those writers at a lagging relay, 13 of 40 runs leaked.
We first thought that only relays could close it. But witnesses can: the sharer and every confirmer wait until three relays hold the notices that they have read. Some relay is among both threes,
and the later of its two answers has both notices. The script then leaked in none of 20 runs. It costs a share with a renewal one more round of witnesses. A confirmer's round runs beside its download.
That round pushed one run's second renewal past the 3 s in which a share tried to fold, so that time now starts again with each renewal. The limit of 10 s in all stays.
A round takes 2.5 s while a liar claims records that it does not hand over, and in one script a confirmation came 5.6 s after its proposal. One or two writers with a device each sign every snapshot, so they skip the round.

A proposal with made-up heads would be stale for ever. A writer forgets one that its own fold does not include after 20 s.

## Losers

Yjs deletes the loser of two simultaneous values as it merges, and whatever arrives in a deleted type. No update lists that.

| Option | Outcome |
|---|---|
| Fold before every share, and propose if the fold drops content. | Not built. Every add would pay for a fold, on every board. |
| Prune the local board before a share. | Not built. It is exact, but needs the board open, and leads to no timed renewal. |
| Look at each new block as it passes the gate. | Built. It keeps 8 bytes for each key, and the deleted ids. |

The test compares it with pruning on 500 random histories of three writers. Of the edits that list no deletion, it notices all 1,762 that lose content, and reports 346 of the other 9,213 needlessly.
That test broke the first version at its third history: a type that has lost is deleted too, and its author may go on filling it. So the board is pruned once each time its residue ends, which tells which types have lost.
Until then a renewal is due anyway. The time that all this adds to an edit has not been measured.
