# The last failing seeds

Release 0.2.0 failed 3 of 100,000 seeds, all with a liar and a reader that had not caught up after a minute. Any change to timing
deals the seeds anew, so mending those three would have proved nothing. Two additions to the runner made the tail visible:
`--liars` skips the other seeds, and `--slower-than` names those that pass late. The minute, the page sizes and the faults were not changed.

## Time that a liar could waste

| Commit | What happened | Mend |
|---|---|---|
| 67b3616 | A device went home to a relay that it had left, and gave it the full patience again. | For a minute a relay that was left gets no second chance. |
| db4a048 | A witness does not name a log that lies inside another, so that log was never confirmed, and honest relays looked suspect. | It is confirmed with the longer one. |
| 12934cd | One spoiled live record made a reader start a log again. A writer checking a snapshot blamed its relay for trimmed pages. | Step back only to the spoiled run, or to what is confirmed. |
| f5284c2 | A liar sent the same records as an honest origin. The two batches had one root, and one was never signed for. | Waiting batches are kept by origin too. |
| 5371973 | A lost record behind a kept one was published again without end, inside one turn. | It is given up. A sweep now stops at a seed that hangs. |
| d597bb6 | Taking back a record that overlapped another left a stream behind every other member's, and no snapshot was confirmed again. | Take back only what that record added. |
| eb5192e | The newest snapshot followed another story than the newcomer's relay, so the newcomer could not read on from it. | The relay also offers the one that it trimmed by. |

## Five more, at d7dbac4

| Seed | Cause | Mend |
|---|---|---|
| 13761 | One relay had a one-record log that began another plain log. Elsewhere the longer was a branch, so nobody copied the short one and no reader could place it. With the liar's, two witnesses were uncovered for good. | A witness leaves out a log inside any of the same origin. |
| 97765 | A liar gave two committers the turn alternately, and passed on no promises. Each left after three failed turns, which came ever further apart. | A turn that asks three times for promises fails twice. In a script, 39 s became 10 s. |
| 28802, 69305 | A writer downloaded its own oversized edit, and reported the blob as a saved attachment. | A download keeps its cursor row, which tells it from an attachment. |
| 36365 | A device was destroyed after the directory had saved its revocation of another, and before any group had. The check wanted the revoked device to join the group. | The check was wrong; see below. |

The first mend for 28802 passed its script and not the seed, and was shipped before we had read that result. A download could outlive the deletion of its
chunks, and then mark the rest as the whole blob. The same race returned part of an attachment that was removed while it downloaded, which is
a wrong answer and no seed had shown. A download now ends when its rows go.

For 36365 we looked for a mend in the system. Telling the revoked device of its seats, so that it can give them up, also tells a thief.
Sending the revocation to groups at once only narrows the gap, and reopens [disputes](disputed-revocations.md). A relay cannot ask for a change.
So the seat stays, as the guarantees say, and the check excuses exactly that: a revoked device that has not heard of the group, whose user has lost
a device and has no trusted one left.

## Found by reading

- **A snapshot on one writer's word.** Readers took any notice that their relay offered. A liar could offer one that nobody had confirmed, holding
  edits that no honest relay has. They now need the confirming notice (ec0187c).
- **That notice could be missing.** A relay that believes two peers about a snapshot kept no record after the one that settled it. If a liar spoke
  first, it trimmed and could serve no newcomer.
- **A peer that never answers.** The script for the last point hung for another reason. An urgent pull that timed out stayed urgent, so one peer
  that kept naming records and sent none held a board from the other three for ever. We had mended this for pulls with an empty answer, and not for those
  with none. The urgency now passes to the peers that have something.

## Fresh seeds

Seeds 0 to 100,000 all passed at 8488268. Since those had guided the mends, we ran the next 100,000 (at a71cd40), and five failed. Four were
made by mends on this page.

| Seed | Cause | Mend |
|---|---|---|
| 110290, 112904, 147145 | We had passed urgency on after an empty answer too. Peers that had all freed a blob passed it round for ever, and the node never counted as repaired. | Only after no answer. |
| 154371 | A newcomer did not follow one of a snapshot's logs, since its relay had another story under that name, but kept the places of waiting records in it. Two fences over the other story then made a removed writer's unsaved edits count, on that board alone. | Those places are dropped. `tests/edits/names.rs` scripts it. |
| 156453 | A copy of a device reported an edit as stored, and the original then lost it in a power cut. The check asked the original. | It asks the device that first reported the edit. |

So a clean sweep of the seeds that guided the work says little about the rest.

The last sweep, at 13434d0, failed 88263: a reader that had been synced went home, met the liar's stories under other names, and was still
reading them again, one record to a page, when the minute ended. That is the cost which [second stories](second-stories.md) left unbuilt. It was [mended later](names-and-fences.md).

## A snapshot confirmed what it had not seen

Seed 37012, in the deal that came with dropped epochs, ended with two synced devices holding different boards. The defect was older.
A liar swapped two logs' names, so a reader had a removed writer's unsaved edits waiting at the start of an honest log. Before any witness had
spoken it loaded a snapshot, which moved that log to a confirmed head. Its own places came along, and the honest log's fences then covered them.

No hash links what a reader has read to a head that it skips to. So it now forgets its waiting records' places in such a log, since the snapshot brings
the true ones, and where it had found fenced heads there. Reading the fix showed a sibling: a record that was *merged* from such a place passed for
confirmed, and was never handed in. It now counts as missing if the snapshot lacks it. `tests/edits/names.rs` scripts the first and the last; the fenced heads have no script.
