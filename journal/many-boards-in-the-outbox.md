# Many boards in the outbox

## The problem

Each board's queue had its own window, its own second opinion, and no end. That was right while a group had one board. With 10,000, by reading:

- A device that returned with a backlog on each sent them all in one turn, to one node, and asked four relays for the epoch once for each board.
- A lying relay that hid a removal got 2 s of edits under the old key from each board, where the promise is 2 s for the group.
- Each board that was ever edited kept a queue, and a new session walked them all.

## What we chose

| Question | Options | Choice |
|---|---|---|
| What is the window? | Bytes alone let 5,000 small backlogs go at once, which is more than a session's rate of requests. | 1 MiB, with each board counted as at least 8 KiB |
| Who goes first? | In turn, a keystroke would wait behind every backlog. To exempt edits that have not waited would exempt an import of 10,000 boards. | The board that was edited last has a window of its own. |
| Who wakes the next board? | Waking all that wait on each receipt is quadratic. | Each board that ends its turn with room left wakes one more. |
| When does a queue go? | After every keystroke, each edit would begin a new pass, which costs the relay a search for repeats. | When it is empty and its board is closed |
| And its stream? | A new stream for each visit adds an entry to every later snapshot. | The next id stays, at 64 bytes a board. |

The window does not apply while only one relay can store, since nothing would ever leave it.

## Tests

`many_boards/backlogs.rs` in the simulator. With 400 closed backlogs, at most 130 submissions and 3 questions leave before the first receipt, and a keystroke is seen within half a second meanwhile.
`doubt-stays-on-its-board` and `window-for-each-board` plant the old behaviour.

## What it deleted

Each board's own window and second opinion went, and so did the queues of closed boards with nothing to send. Commit fa5d2223 took out 88 lines of source and added 207.
