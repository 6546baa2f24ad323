# Which of a group's boards have changed

**The problem.** A device subscribed to every closed board, and asked two other relays about each one every ten minutes. For 10,000 boards that is a question every 60 ms from each idle member, and 10,000 subscriptions after each reconnection.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A digest of all the boards' heads, which is the same at every relay | In a busy group it always differs, and finding where takes a tree and several round trips. Each edit would update it. |
| Writers note each edit in an index board | It doubles the records, and a writer can leave the note out. |
| Boards by the date of their last edit, with a date as the mark | Records that repair brings are old, and clocks jump. Either puts a board behind a mark. |
| A counter for each group | After a power cut or on an old disk it gives the same numbers to other boards. Answers would have to wait for a sync, and each group would need a record of the node's starts. |
| A position in the node's repair feed | Chosen |

The feed had already solved rollbacks for peers. A mark names the start of the node that gave it, each start stores how far the last one had got, and a mark is cut back to that. So an answer need not wait for the disk, and a restart costs no device a full list.
The price is one mark for each relay, and a full list from each on first contact. We first put each board's heads in the list, at 70 to 230 bytes. Devices needed only the key and the date, which take 22.

## Not a write for each edit

Moving a board to the end of its list takes three row operations. It is needed only if some mark lies behind the board, and a mark gets there only by an answer that named the board.
So an answer clears a flag in the board's cache entry, and an edit moves the board only if the flag is clear. A board that is loaded starts with it clear. The flag also lapses after a minute, which keeps the date useful.

The hint uses the same moment, so an ordinary edit costs one comparison and no lookup of the group's listeners. A session gets no hint for a board that it has open, or each editor would ask for news after its own keystrokes.
That left a gap, which we found by reasoning: the flag stayed set when that session closed the board, so the next edit brought no hint. Unsubscribing now clears it.

## One subscription or two

The plan moved epochs from the first board to `Topic::Group`. Every open board would then have taken two subscriptions, on the path that limits a failover. A first board's subscribers therefore still hear of epochs, and only groups with further boards use the new topic.

## Many groups in one question

A user in 2,000 groups needs the same thing across groups. A question names up to 1,024, in order of their ids, so each node's share is one run. Its answer signs a hash of that run, and names only the groups that differ.
Without the hash, the device's own relay could drop a group from the question, and silence would pass for "no news".

In the simulator, an idle member's question to another relay and its answer take under 300 bytes together, with 2 boards and with 5,000.
