# "Synced", without an edit that was saved seconds ago

## The problem

The audit saw `board show` exit 0 without an edit that had been saved over a second earlier. Each time its author was removed
while the read ran. Its allowance of 3 s for an edit to reach readers had hidden this; 29cdb78 cut that to 0.5 s.

A reader that knows of a removal merges that writer's records only on evidence, normally two fences that a majority hold.
"Synced" meant that three witnesses' heads were read. Nothing tied the two together.

## A wrong guess

We first blamed a reader that had *merged* such an edit and was still deciding whether to keep it. That is a fault too: a
command that runs for two seconds at a time never finished deciding, and showed a board that no other member had. 3b26f01 mends it.
But a script with the order of events in the audit's finding still failed:

1. Witnesses answer, before the removal. They have no fences.
2. The removal commits, and the reader learns of it.
3. The page arrives. The writer's records wait for fences, the witnesses' heads are covered, and the board is "synced".

A sweep of 60 head starts for the removal, 15 ms apart, did not hit it. The page has to be held back.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Count a record that three witnesses held before the removal | True, but only this reader has the proof. What counts must follow from the logs alone, or boards differ. |
| Not synced while any record waits | An edit that never counts waits for ever. |
| Not synced while any evidence is unconfirmed, or start over at each removal | A group that keeps removing people might never sync. |
| Wait only if a record waits *and* the witnesses predate its author's removal, or unconfirmed evidence would make it count | Chosen (475725b). Other syncs cost what they did. |

## The check that was missing

The simulator compared boards only at rest, so no number of seeds could have found this. It now notes, when a device subscribes,
the saved edits that three honest relays hold, and requires them at "synced". The old rule is planted as `synced-before-the-fences`.

It passed 2,000 seeds and failed 19 of 100,000, at 4d44dac:

| Seeds | Cause | Outcome |
|---|---|---|
| 6, such as 18713 | An edit built on one removed writer's record, and that on another's. The reader borrowed the first, which then waited inside the document and still looked needed. So the second was never reached. | Mended. With no writer left to publish them again, the saved edit was never applied. |
| 4, such as 56667 | The needed record was oversized. The reader looked once, started the download and did not look again. | Mended. |
| 2, such as 92697 | The check counted a copy that a liar had spoiled, since its header still named the edit. | The check now counts only records as devices sent them. That also makes the check of "saved" stricter. |
| 54502, 95140 | A removed writer's oversized edit was in a snapshot, and relays had freed its blob. A missing blob of a removed writer blocks nothing, since it may never have existed. | Mended: the reader first asks for the snapshots again. We had put these in the next row, as both runs lose a disk. They still failed once that was excused. |
| 5, such as 52656 | The edit raced its author's removal, and one signer lied. It counts only when the other's pledge comes, about half a minute later. | Not mended. The check excuses it, and the guarantees say so. |

The second and third rows were mended together, and told apart by whether the document had a gap.
Comparing boards at rest had hidden the first two for good, because some writer always came back and published the records again.

The next sweep added 74945. The edit was sealed in an epoch that only one witness knew, and one witness alone may be lying. A reader now
waits while it holds records of an epoch that it is still fetching. That ends, because it gives up on an epoch that never comes.

For the last row, a reader cannot tell such an edit from one that will never count: both lie under one fence. The signer could publish its pledge
with its fence. That takes a scan of the pledge rows at every removal, and still fails while the signer is out of reach, so it was not built.

## The audit's other case

A later run of 5de863d had a newcomer's `show` lack five edits, whose authors had been removed 2 to 21 s *before* it began. So the order above
could not be the cause. The record gave three clues. The five were every removed writer's edit since some point, and nothing else was missing. The device
had them after its next command. And the read took 0.77 s, which is the wait for stragglers, so only three witnesses answered. One of those was a new operator that had
called itself caught up 5 s earlier, on a starved core.

Fences count once three witnesses hold them. A third witness that lags is covered, so the board was "synced", while the fences stayed hearsay.
`tests/edits/new_operator.rs` plays that. On 5de863d it lacks exactly the five edits, and 64 of 120 variants with trimming lack some. All 120 pass
on today's code, by the second half of the chosen rule: unconfirmed evidence that would make a record count holds up the sync.
The relays' logs do not say how far the new one lagged on that board, so this is the only cause we found that fits, and not a proof.

The script's first draft lacked one edit, not five. A member's later edits built on the other four, and so made them count.
