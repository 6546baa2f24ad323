# A nearly full disk

## The problem

Below `disk.reserve_mib` a node refused its own devices' edits, to keep room for votes. But it went on copying the other
four relays' batches, which is four fifths of what it stores, so the reserve did not last. It also stopped *every* pull, those of
intents included.

## Three steps

1. **Turn away peers' boards and blobs** (64a4692). The receipt leaves those records out. Intents, keys and mail are small, and a
   removal needs them, so they are still copied and pulled. A test commits a removal with four disks full.
2. **Tell readers.** A full relay looks like a quiet board. So it sends the board's listeners a refusal, and says that it is
   busy until it has caught up. A device leaves each relay for this at most once a minute, so it comes to rest if all are full.
3. **Bear no witness** (3b26f01). The audit filled four disks, and a newcomer's board differed from the others'. Three full
   relays made a majority that all signed "that is all", about a board whose edits they had just turned away.

For the third, the options were these. Only the last was built.

| Option | Outcome |
|---|---|
| Leave it. Edits at one relay are not saved, so "synced" promises nothing about them. | With three full disks they *are* saved, at the other two, and readers are told "synced" without them for as long as that lasts. |
| A full node bears no witness at all | Nobody could open any board, even one that is not being edited, nor finish a sync of keys or mail. |
| None for the boards that it has turned away | Chosen. The list is in memory. Past 65,536 entries it stands for every board. |

With three or more disks full, a board that is being edited now never reports synced. That is the true answer.
A restart forgets the list, and the node is then like any other that is behind, until the board's next edit.

## When there is room again

The audit found that a relay then took 9 to 10 s to be ready, where one with an empty disk takes 0.6 s. It was waiting for its
peers' eras to end. Getting room now counts as the end of an outage, which asks them to end their eras at once.
A writer at the one relay that had room still sends again only when its timer runs out, within 8 s.
