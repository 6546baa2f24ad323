# Undoing a snapshot

**The problem.** Two users, or a board's only writer, could confirm a wrong snapshot, and relays dropped the saved edits under it 120 s later.
A test that was expected to fail had shown that since release 0.5. Making a snapshot a pure function makes a wrong one rarer, but also passes each mistake on to every later snapshot.

## Where trimmed data waits

| Option | Verdict |
|---|---|
| Copy it to rows or a topic of its own | Every record is written twice, and repair and moves need new code to carry the copy. |
| Give each log two bases, and show everyone the later one | The store need not change. But peers would skip to the later base, so a wiped relay or an heir would have nothing to undo with. |
| Leave it in place, and let the trim change only the books | **Built.** Repair, moves and backfill did not change. A filled node finds its own rows by trimming for itself. |

The last has two costs. A filled node copies up to a day of records that it would have skipped, and counts its own day, so it keeps them for up to two. And it is over a busy group's quota until its own trims have run.

Keeping every replaced snapshot would cost a board's size for each 5,000 records. Only the first of each two hours is kept, since the records lead from there to the others.
Trims of different epochs stay apart, so that a member can go back to where it joined. That grid is where hourly versions can later hang.

A trim that waits takes just as much disk as one that is retained. So the budget only decides whose books the bytes are on, and "waiting" is one number in the trim's row.
A queue of waiting trims was the first plan. It would have filled the list of 64 confirmed snapshots on every busy board at once, and stopped their renewal.
A full group must still get room. Letting it overdraw without limit would let one group fill the disk, and erasing its trim at once would lose the undo just when a board is in trouble. It now gives up its older trims, and keeps the latest.

The queue of erasures is on the disk, in order of date. In memory it would have had an entry for each board that was used yesterday.

## Getting the edits back

| Option | Verdict |
|---|---|
| Publish what the snapshot lacks as an edit | It mends an omission. A false deletion stays, since Yjs cannot take one back. |
| Relays forget the doubted snapshots | A viewer's word would then leave newcomers with nothing to start from, and relays that hear of it in different orders would disagree. |
| Doubt each snapshot that does not cover the objection's record | It needs no field. But a snapshot that races with the objection can replace the mended one, and a device that is away for two days never reads the objection. |
| Number the *rounds* in the notices | **Built.** A later round replaces an earlier one in any order of arrival, and every later snapshot tells a returning device. |

Rebuilding every device at a new round looked simplest, and is dangerous: after a late objection the new round starts from the wrong snapshot, and the last good copies would be thrown away.
So a round says where it started, and only a device that has merged a later snapshot is rebuilt. That also limits what a spiteful viewer can cause to resets of those devices.

## Newcomers

Relays need no flag for boards that keep their history, since such a snapshot holds it. They need no new row for when a user joined either: it is the epoch of its oldest seat.
The snapshot counts from the epoch in which it was computed, and not confirmed. Otherwise a second writer that is a moment late would expose the board.

## What the tests found

- The hostile seeds measured 70 MB of work for 10 KB of notices. A filled node applied up to 64 replaced snapshots in one turn. It now applies one at a time, within the turn's allowance for large rows.
- On real nodes the objector got its edit back, and lost it again at the next command. The faulty sole writer had answered the objection with another wrong snapshot, which was quicker to load than the records. A viewer that has objected now reads the records all day.
- One of the first 200 undo seeds lost an edit: two refilled nodes had erased early. The test had given each new machine a clock that was days behind, so most likely the agreed date was wrong. The test now sets those clocks.
  Reading for the cause showed a real gap beside it. A node that had no agreed date stamped trims by its own clock, and it now waits.
- The planted bug that keeps no earlier snapshot first passed all 16 undo seeds, since few of them had erased any record before the wrong snapshot. Two thirds now do.

## A second objection

A viewer could object once, so a wrong answer was final. Any fixed number has the same flaw. A viewer may now object to each round, and it is the answers that wait: 30 s, 90 s, 210 s and so on, but at most half the time that the trims have left.
By that arithmetic a spiteful viewer gets about 25 rounds in a day. Refusing the objection for that long was rejected, since readers would meanwhile start from the wrong snapshot. Trims are still held once for each user.

## One early writer

| Option | Verdict |
|---|---|
| Show the later writer the records | Any objection would then hand it deleted content. |
| The early writer confirms its own round | One faulty writer and any objection would destroy a board that two users had confirmed. |
| The later writer confirms a round that only restores | **Built.** It compares with its own fold: nothing shown is lost or changed, no deletion that it has read is taken back, and streams and waiting records are the same. |
| The early writer first publishes its deletions as an edit | That would cover the rest, but a faulty writer's false deletions could then never be undone. |

No design covers a round that takes content away, without someone's decision. Take two histories in which Ann alone makes snapshot S, which shows x, and Eve then joins as a writer. Ann objects, and proposes a round without x.
In the first, Ann had deleted x and S has lost that edit. In the second, S is right and Ann's code is now faulty. The two differ only in the plaintext of records under S, which relays cannot read and Eve may not be given.
Eve and the relays therefore act alike in both. Confirming lets one user destroy content alone, and declining leaves a saved edit lost. Handing Eve the one record does not help, since Ann can sign such a record at will, and a true one may hold deleted content.
A proof about the stored ciphertext that reveals nothing would escape this argument, and is beyond standard libraries. So an admin decides.

## What stays

- A round that takes content away needs two writing users from before the wrong snapshot, unless the board has only one.
- A writer whose relay has already erased the right base, or lies, can begin a round from the wrong snapshot. [An audit](auditing-snapshots.md) now objects again, and the writer answers at another relay.
