# One command for a relay

## Problem

Growing a relay from 1 node to 16 took a model tester 60 commands, each on the right machine, and a dead node took six steps. An app's federation file also stopped working once all the nodes that it named were gone.
The options below were reasoned through, and only the chosen ones were built.

## `operator apply`

**The steps follow from the present map and the list alone.** A file of progress could disagree with the nodes. Without one, running the command again is all the recovery there is, and a test kills it in the middle of a move.
For the same reason a node stays in the map until it has handed everything over: a second run could not find one that had been dropped.

| Question | Rejected | Chosen |
|---|---|---|
| How does a new node start, when it needs a map that lists it? | Sign first, and have the operator copy the file and start it meanwhile. That is the old work again, and a mistyped address gets shards. | It starts as a spare, which is a dropped node that does not exit. Nothing is signed until every spare answers. |
| What names a node in the list? | Its address. A new machine at a dead one's address would pass for the old node. | Its number, which is never used twice. |
| Who decides that a node is dead? | A timer. Writing a node off counts as a lost disk, and five operators' timers could all fire in one partition. | The operator, with `--gone`. |
| How many other relays must be ready for a move? | Four, as before. One operator's dead node then blocked all the others' changes. | Three, which can vote without this one. The old owner keeps its data until the new one has it. |

A node never becomes level with a peer that has been down since before they could meet, so `apply` accepts one that lacks only such peers.

If a new owner's disk filled in the middle of a move, `apply` at first [waited without end](bugs/apply-waits-for-a-full-heir.md).

## The lasting name

A name that only the app's copy of the file holds would need no change of format. But a device replaces that map with the first newer one that it learns, and would be stranded after the next long absence. So the name is in the signed map.
A device dials it at every third attempt, and not at every second, because a failover's next try should go to a gateway that is known to be another one.

The name was first checked while it was decoded. The test that pins the wire format draws its examples by decoding random bytes, so it silently lost both messages that carry a charter. Moving the check then left it uncalled for half an hour, because only that test was run again.

## The drill

`scripts/drill` plays the lab's `operations` workload against five relays of four nodes, and adds an attachment each second. It grows one relay to 16 nodes, restarts them, kills one for good, stops the S3 server for a minute, and shrinks to 4.

Both runs below had debug builds and a tenth of the load, on 32 cores that other work shared. Nodes still restarted for each move. The lab called all three runs void, so **the limit of one second on stalls is not shown.**

| Run | Load average | Growing | Restarts | Write-off | Shrinking | Longest stall | Attachments |
|---|---|---|---|---|---|---|---|
| First | 65 to 115 | 17 s | 19 s | 14 s | 57 s | 3.4 s | All right |
| Second | 115 to 165 | 51 s | 43 s | 16 s | 74 s | 62 s | All right |
| The workload alone, beside the second | The same | | | | | 46 s | |

**The three violations in those runs were the lab's own.** Each said that a device lacked all of a writer's edits. The second run kept its history: the device was a guest with refused edits that had been added again, and its board had the same hash as the others'.
The lab forgot what a device had whenever its board was rebuilt, and expected it to be merged again. But a board can be shown afresh after it has been read again. The lab now asks the board what it still holds, and forgets the rest.
