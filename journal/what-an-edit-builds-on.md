# An edit that is saved, and that nobody can apply

## The problem

Devices merge live records before they are saved, and then build on them. A receipt already leaves out any record for which its
signer lacks something that the origin held. But the origin says what it held. A liar can show Eve's edit to Bob alone, pass on
Bob's next edit as if it built on nothing, and get it a true second receipt. If neither author returns, Bob's "saved" edit waits
for ever for Eve's, and the board gets no more snapshots. Release 0.2.0 lists this as a known defect.
No seed finds it, since the seeded liar is not consistent. `tests/edits/lone_copies.rs` scripts it.

## Options

The first three are argued here, after the fact. The last two were built.

| Option | Outcome |
|---|---|
| Merge only saved records | "Seen" would wait for a second relay, for every edit. |
| Each record names the heads that its author had read, for signers to check | Every record grows by 40 bytes or more for each log, in the clear, and the format changes. |
| Hold back every edit until what was merged before it is at two relays | Each edit on a shared board costs two signatures at relays. Most edits move a shape that nobody else has just touched. |
| Hold back only an edit that refers to recent records. One question at a time; change relay after five in vain (26adc08) | Right, but a question had to be answered before the next could cover newer records. Its last resort took about 5 s and needed another relay to get the record. |
| The same, with overlapping questions, and the device publishes the update itself after 2 s (3d43777) | Kept. |

## How it works

- `document/outline.rs` reads which Yjs ids an update inserts and refers to. `board/premises.rs` compares an own edit's references
  with what unconfirmed records inserted. On a match the edit waits for *all* records merged so far, since the one that it touches
  may build on others.
- The edit leaves at once. Only the word "saved" waits, behind the gate in `outbox/gate.rs`. So the question to two witnesses
  runs beside the receipts and not after them.
- That a relay holds a record stays true. So answers need not be fresh, and questions can overlap (now [in the tracker](one-tracker-for-witnesses.md)).
- The gate is stored. The ids are not, so after a restart, or for a closed board, an edit is taken to build on every kept record.

## The price

In the simulator, five writers at five relays set one key 500 times, so that every edit builds on the last.

| Time between edits | Saved, p50 and p99, with the gate | Without |
|---|---|---|
| 25 ms | 130 and 141 ms | 130 and 141 ms |
| 1 s | 132 and 138 ms | 132 and 138 ms |

The simulator gives signatures no cost. Each question takes one at each of two relays, at most every 20 ms for a writer.

We missed one cost. The device remembered which peer had answered first, even if that was during an outage of the nearest.
On separate machines 40% of edits then stayed 25 to 105 ms slower, until 773b6f2 made it race them again.
