# Resuming an upload, and the last misses on slow links

## Uploads that went twice

47 of 200,000 new seeds failed because the last upload on a narrow line took over 1.5 times its bytes, or more than two dials. We reduced each trace to one line of
dials, chunks and receipts, and printed the source line of each complaint to the link. Several seeds were of two kinds, and in one the bytes were a committer's repeats.

| Kind | Seeds | Cause | Mend |
|---|---|---|---|
| A move, a restarted session or a removal in mid-upload | 28 | The new pass began at the first chunk without a third receipt, and the unfinished chunk was lost too: up to 100 KB of 150. | `Request::Recall`, and smaller chunks |
| One move dialled four relays | 12 | The next relay was dialled after a round trip and 225 ms. A handshake takes over a second at 64 kbit/s beside a transfer, and each further one slowed the rest. | Two seconds a step while a transfer is moving |
| A snapshot was freed while the device checked it | 5 | It asked twelve times, and left its relay after eight. | A check ends at the first `Gone`. A relay that lies so could as well not have asked. |
| The device also uploaded a snapshot | 8 | The check was wrong: in seed 5187998 every chunk went once. | Each chunk of a snapshot is excused once, without its headers. |

Most of the moves came from a complaint that was up to ten seconds old, since being stuck counts only once a relay has settled in. We made moves cheap
and did not forbid them, because restarts and removals would have been left.

| Option | Verdict |
|---|---|
| No move while an upload is moving | A relay could hold a device for hours, and it does nothing for restarts. |
| Send saved chunks last | The same bytes, only after the check has looked. |
| Smaller chunks alone: a sixteenth of the blob, from 8 to 48 KB | 1.75 and 1.81 times in the two scripts that withhold third receipts |
| `Recall` alone | 1.45 and 1.38 times in those |
| **Both** | Under 1.35 in those, and under 1.27 in 4,000 new narrow seeds |
| Chunks of 8 KB for every blob | Six times the signatures and receipts on fast links |

`Recall` sends the first 96 bytes of each chunk, by which relays already recognise repeats. It costs a new pass of a blob one round trip. Parcels are not stored, so a device that
restarts still sends its unsettled chunks again.

A rate of one in 200,000 cannot be searched by failures. `--narrow` plays only the sixth of seeds that have such lines, and `--costlier-than 1.27` names those that use half of their margin.

## The keystroke that waited 1.2 s

We printed every message of the SDK's device with its time.

| Cause | Evidence | Mend | Alone |
|---|---|---|---|
| An author got its own runs of up to 12 KB back in full, ahead of its receipts. A backlog's last record is of any size, and key packages came back too. | Steady typing beside 13 sizes of backlog: +1,565 ms in the simulator. The old script typed every 2.3 s at one size. | Digests from 1 KB on, for any topic, unless the records were only handed in | +370 ms |
| A chunk's short last part shares a packet with the next. They arrive together, and the rate seemed twice what it is. | +601 and +717 ms in the SDK. It is the likely cause of the browser's +591. | The lower of the last two rates | A window of 2.1 KB against 4.3, in a model |
| Three parts were in flight where two keep the line busy. | +350 ms as a rule | A queue of 100 ms in place of 150 | +260 to 290 ms. Both ways at once takes 1.21 to 1.46 times, against 1.24 to 1.43. |

Trusting the spacing of arrivals only while the queue is short also mended the second, but a far link then took 1.31 times.

## A keystroke behind the author's large edit to the same board

This stays. Yjs numbers a client's changes in one sequence, so no reader can merge the keystroke before the large edit, and "saved" promises that every reader can.
Sending it first would save nothing, since it follows the large edit within a round trip anyway. Another client id would help only if the keystroke
built on nothing in that edit, and the id is the app's. Large content belongs in an attachment, which holds no edit up.

## Fast downloads

30 MB on loopback, the median of seven, side by side with 83570da on a busy host.

| | ms | 83570da beside it |
|---|---|---|
| Pages of 256 KB | 651 | 291 |
| A blob's pages of 1 MB | 452, 403 | 324, 419 |
| And the next page is asked for before this one is opened | 328 | 419 |

A page took 5.4 ms, which is about one beat. Our guess is that acknowledgements of parts use up the beats that a quiet node has saved, so that each `Fetch` waits for the next. We did not prove it.
Over a real round trip the larger page should count for more: 1 MB for each, in place of 256 KB.

## Timers

None was deleted. Each wait of the outbox and of reading also covers an answer that a relay has lost or withheld, which the window cannot see. The window only says when they begin.
