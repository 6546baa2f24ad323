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

At aa66ee5, 96 cores played narrow seeds for 330 s. One machine of twelve finished its 11,102 and the others were stopped, so we estimate 120,000. No upload failed. Seven were near misses,
the worst at 1.41 times and two dials. Two seeds did not come to rest:

| Seed | Cause |
|---|---|
| 10804247 | A window that had shrunk to one part never grew again. One part shows no spacing, and a round trip over 200 ms left no room for a second, so 64 kbit/s carried 26. The shorter queue (below) had widened this trap from 300 ms. A window without a queue now holds two parts. |
| 10554697 | Not traced to a cause. A device at 64 kbit/s was sent 147 KB of epochs, beside a relay that went on lying. |

## The keystroke that waited 1.2 s

We printed every message of the SDK's device with its time.

| Cause | Evidence | Mend | Alone |
|---|---|---|---|
| An author got its own runs of up to 12 KB back in full, ahead of its receipts. A backlog's last record is of any size, and key packages came back too. | Steady typing beside 13 sizes of backlog: +1,565 ms in the simulator. The old script typed every 2.3 s at one size. | Digests from 1 KB on, for any topic, unless the records were only handed in | +370 ms |
| A chunk's short last part shares a packet with the next. They arrive together, and the rate seemed twice what it is. | +601 and +717 ms in the SDK. It is the likely cause of the browser's +591. | The lower of the last two rates | A window of 2.1 KB against 4.3, in a model |
| Three parts were in flight where two keep the line busy. | +264 to 451 ms in nine runs | A queue of 100 ms in place of 150 | +201 to 448 ms, a mean of 320 against 370. Both ways at once takes 1.21 to 1.46 times, against 1.24 to 1.43. |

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

On three quiet machines, in turn, aa66ee5 took 388, 331 and 508 ms against 401, 291 and 360. So most of the loss is won back, and not all. Uploads took 394, 358 and 445 against 546, 538 and 581.

## What went wrong

A `Recall` was charged to the budget of the chunks that follow it. Under a low `device_bytes_per_s` each refusal caused a recall that used up the budget, and the upload never ended.
An end-to-end test caught it. Recalls now have a budget of their own.

## Results

Three runs of each, in turn with 83570da, with a round trip of 40 ms. Time is a multiple of what the bytes need. The SDK and the command line ran on quiet machines, and the browser on a busy host.
aa66ee5 made no extra dial. 83570da made 4 to 52 in each transfer.

| aa66ee5 | kbit/s | SDK | Keystroke, +ms | Command line | Browser | Keystroke, +ms |
|---|---|---|---|---|---|---|
| Board down | 256 | 1.09, 1.09, 1.08 | 104, 142, 84 | 1.10, 1.09, 1.10 | 1.08, 1.08, 1.07 | 144, 146, 153 |
| Attachment down | 256 | 1.07, 1.07, 1.07 | 97, 104, 96 | 1.09, 1.09, 1.09 | 1.06, 1.05, 1.06 | 157, 120, 86 |
| Attachment up | 500 | 1.03, 1.03, 1.03 | 108, 140, 118 | 1.04, 1.04, 1.04 | 1.02, 1.02, 1.02 | 103, 117, 118 |
| Large edit | 500 | 1.03, 1.03, 1.03 | 96, 113, 115 | **1.30**, 1.26, **1.30** | 1.03, 1.03, 1.03 | 134, 124, 149 |
| Backlog | 500 | 1.04, 1.04, 1.04 | 144, 153, 117 | 1.08, 1.09, 1.07 | 1.04, 1.03, 1.04 | 116, 126, 145 |
| Attachment up | 64 | 1.10, 1.10, 1.10 | 294, 305, 329 | 1.10, 1.13, 1.10 | 1.07, 1.10, 1.07 | 299, 221, 278 |
| Large edit | 64 | 1.11, 1.11, 1.11 | 321, 308, 320 | 1.14, 1.18, 1.15 | 1.08, 1.10, 1.08 | 240, 187, 252 |
| Backlog | 64 | 1.11, 1.10, 1.10 | 330, 271, 288 | 1.11, 1.11, 1.11 | 1.07, 1.07, 1.08 | 285, 193, 229 |

| 83570da | kbit/s | SDK | Command line | Browser |
|---|---|---|---|---|
| Board down | 256 | 3.18, 3.39, 3.39 | 3.22, 3.25, 3.44 | 5.40, 3.86, 5.43 |
| Attachment down | 256 | 2.89, 2.89, 2.89 | 2.90, 2.90, 2.90 | 3.52, 3.51, 3.50 |
| Attachment up | 500 | 1.71, 1.71, 2.16 | 2.25, 2.23, 2.25 | 1.76, 1.76, 1.75 |
| Large edit | 500 | 2.17, 2.17, 1.72 | 2.19, 2.19, 2.19 | 2.03, 2.03, 2.02 |
| Backlog | 500 | 1.97, 1.96, 1.72 | 2.38, 2.38, 2.38 | 1.32, 1.32, 1.32 |
| Attachment or large edit | 64 | not in 90 s | not in 90 s | not in 90 s |
| Backlog | 64 | 1.20, 1.40, 1.26 | 1.59, 1.58, 1.38 | not in 90 s |

Its keystrokes waited 11 to 38 s more, where any was saved.

The command's large edit is 130 KB, the most that an argument holds. That needs 2.1 s, and the command's start and handshake count.
Three more runs at 98db0d4, with unoptimised programs on a busy host, gave 1.32, 1.33 and 1.34 for it. The other rows were then 1.02 to 1.19, with keystrokes at most 365 ms later.

| A million edits, on a board of 1 MB | aa66ee5 | 83570da |
|---|---|---|
| SDK: the slowest save on another board, mean (and worst) of ten newcomers, ms | 25 (40), 30 (40), 27 (43) | 84 (126), 123 (170), 74 (86) |
| SDK: loading, ms | 144, 172, 135 | 151, 193, 140 |
| Command line: loading, ms | 305, 250, 186, 223, 197 | 380, 309, 266, 315, 187 |
| Browser: loading, ms | 846, 789, 730, 828, 650 | 1,386, 1,018, 1,137, 1,280, 989 |
| Browser: the slowest save on another board, ms | **481, 468, 393, 420, 340** | 852, 657, 685, 745, 610 |

Here the two commits ran side by side. The last three rows come from a host with three times as much work as cores. The browser misses its 100 ms, and we did not profile it.
A likely cause is that the page applies the whole board in one call, on the thread that takes keystrokes.

## Timers

None was deleted. Each wait of the outbox and of reading also covers an answer that a relay has lost or withheld, which the window cannot see. The window only says when they begin.
