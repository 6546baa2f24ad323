# A removed user read what its remover wrote afterwards

**Found by** a model reviewer of 0.7.0, on the real programs, in three runs of three.

**How it showed.** With the relays stopped, an admin removed a user and then set a key. When the relays were back, the edit went out under the old key, ahead of the removal. Online the same happened to every edit in the 0.7 s that a removal takes.

**Cause.** The promise began at the commit, and only [titles waited](removed-user-reads-later-title.md). But a person who has pressed Remove takes it for done.

**Fix.** Edits, attachments, versions, snapshots and presence all get their key from one function. That now gives none while the group has a wish that shuts out a reader, or the device has a revocation that it has yet to bring to its groups. Both are stored, so the wait outlasts a restart with no row of its own.

| Question | Chosen | Not chosen |
|---|---|---|
| Which work waits? | All of the group's that is unsent. | Only what came after the request. That needs a stored place in each queue, to save a second for edits that were made just before. |
| When is there no majority? | When the link says *cut off*, which it does only after dialling the other four. | The own relay's word. A relay that is cut off alone, or lies, would then have the work sealed at once. |
| What if three relays are in reach and one cannot vote? | The work goes on after 8 s in which one of the three has been busy. A wiped or rebooted relay needs a fourth, so edits would otherwise stop for the whole outage. | A fixed limit on every wait. Slow disks would then bring the leak back, and a command of 20 s would never reach it. |
| A revocation in thousands of groups? | Each group waits only for its own commit, and one with waiting work skips the queue of 256. | Waiting for the whole change, which one stuck group could keep open. |

**Waits that would have been circular.** A leave or a demotion of oneself waits for the outbox, and holds back later removals. A new link waits for a snapshot of the own deletions, and holds back its own end. Those requests hold up no work. An add that waits for a snapshot was already refused when its user's removal follows.

**Still open by choice.** A replacement of the recovery key can need more than three relays, so work waits only from its confirmation.

**Cost.** The remover's own edits and cursor in that group are late by one commit. At the peak that is about 110 removals a second, so some hundreds of 400,000 edits if every remover is typing.

**Tests.** `crates/sim/tests/edits/own_removals.rs`.

## The wait outlasted a cell's majority

A model tester stopped one cell's nodes at three relays. A revocation whose directory lay there then held up every edit in a healthy cell, which release 0.7 saves. The link knows only the reach of its gateway's cell, but a removal needs the group's, and a revocation the directory's too.

Once work has waited, the device now asks for witnesses in those cells, every 2 s until the removal ends. Three calls without a majority, through two relays, let the work go. A majority's answer brings the wait back.

| Not chosen | Why |
|---|---|
| A limit of 10 s on each wait | The leak would be back whenever a removal takes longer. |
| The pong's set of busy relays | It does not say which cell a silent node is in, and an overload looks the same. |
| The owner's word that others are down (`Unasked`) | One relay could lie. An owner that is down itself says nothing. |

The same mistake ran the other way: a gateway whose own cell was cut off let work go in a healthy cell. That now takes an unanswered call too.

The first edit then waited about 10 s. Now the first call is after 1 s, and an owner's word that three others are down takes the device to a second relay at once. The same word there lets the work go. That trusts two relays, as the timeouts do.
We tried to ask three, of which one is on the large side of any partition. But the link makes no second move within 10 s, so that took 5.3 to 8.3 s in 40 runs.

The first edit still took 6.4 to 8.7 s in 6 of 40 runs. In the one that we traced, the outage had just moved the device, and for 10 s after a failover the link puts being stuck down to the crowd. A relay's own word that owners are down is no sign of a crowd, so it now counts at once.

**Limits.** The first edit waits for the timeouts while owners are silent and not yet known to be down. A partition of one cell's owners alone lets work go if the device tries both relays of the small side. A majority whose witnesses are all over 6 s late, through two relays, counts as absent. So does one that a relay hides for 30 s from a device that reaches no other. Work may go out for up to 2 s after a majority is back.

**What failed.** We first counted a call only if the device was still at the relay that took it. Edits then stopped for over 15 s in a script, probably because a device keeps leaving relays whose owner is down.

## The simulator's check

Four seeds of overlapping moves then failed the check. In the two that we traced, the gateway named five relays while the device's calls in the group's own cell got no majority's answer, so its edits went out as designed.
The check had excused only a device that was told of three owners being down, and then for the whole removal. It now excuses one whose last three calls lack a majority's answer, and no other.

A model reviewer found three holes in that. It counted calls to fewer than three relays, counted a call as soon as it was sent, and kept calls from one removal to the next.
It now counts only calls to a majority that have had their 2 s, needs three through two relays or fifteen through one, and forgets them at a removal that overlaps no other. Two relays' word that the cell has no majority counts too.

## Seed 920000827

The simulator's check was wrong. Three calls in a row, through two relays, had each been answered by only two, so the device let its edits go, as the limits above allow. The check then saw a liar's witness leave the liar, and counted it as the third answer. But the liar dropped that packet, and the device never got it.
The check now counts a witness unless a tamperer drops it. Its limits are the same. Four relays had been up for 2.2 s when the first edit left: the device had left the relay that took its third call after 0.3 s, for the liar.
