# Send once

## The problem

Only a batch earns receipts, and an origin gave a batch up after 5 s. So when [every line was full](bugs/full-lines-stay-full.md), a record could be on five disks and stay unsaved until its author uploaded it again. It then went whole to four peers again.
A model's design review proposed that relays acknowledge what they hold, and that receipts be asked for without the records. The aim was that an overload clears within 5 s of what its bytes need. **We missed that.**

## What changed

| Step | What it does |
|---|---|
| Recall | A device whose receipts are late names its records by 12 bytes of their digests. It uploads them only if the relay lacks one. |
| Outlines | Repeats gather in a batch of their own, with only headers and digests. A batch that seems lost is repeated in that form. |
| Late receipts count | A batch lives for up to 30 s while a full trunk holds it, and its pledge as long. |
| Patience | A congested node whose peers are all up waits 6 s, in place of 2, before it pulls what is probably queued. |

We built no acknowledgement. A session is ordered and reliable, so whatever was sent and not refused is held, and a calm day should not pay for saying so.
The timers remain, since something must notice a lost receipt, but they no longer send records. The congested mode and the edit window remain too.

## What each gains

The load is that of `audit/narrow.py`, with debug builds, up to eleven runs at once, and a load average of 110 to 210 on 32 cores. Each figure is one run, and is the time until the burst's slowest edit was saved.
The lab called the runs with a star void, since its generator fell over a second behind. So these show a direction and no more.

| Build | Lines of 2.5 Mbit/s, s | Records signed for again there | Lines of 1.5 Mbit/s, s |
|---|---|---|---|
| Before | 23, 23\*, 25, 34, 34 | 1,345 to 6,457 | 48\*, 55\*, 57\*, unfinished\* |
| Recall and outlines | 22, 25, 28 | 3,085 to 3,285 | 93\*, 96\*, unfinished\* |
| And late receipts count (L) | 18, 23 | Under 600 | |
| And 10 s of patience (LP) | 15, 17 | Under 600 | |
| **As kept,** with 6 s | 14\*, 16\*, 18\* | Under 820 | 62\*, 68\*, 91\*, unfinished\* |

**Our guess was wrong.** Sending once gains no time by itself here, since the congested mode had already ended most repeats, and a keystroke's record is only 2.5 times its outline. What it saves shows with larger edits:
in the simulator one of 20 KB is uploaded once and batched once for each peer, whichever receipts are lost. The time came from no longer throwing away receipts that arrive after 5 s.

**It costs something on the narrower lines.** A peer that lacks an outline's records pulls them, and answers to pulls were 14 to 20 MB there, against 10 to 15 MB before. We kept it for the gain at the audit's rate. A quiet machine should settle that.

## What we tried and did not keep

[The patch](send-once.patch) has each behind a letter in the variable `KNOBS`. It applies to the second row above.

| Variant | 2.5 Mbit/s, s | 1.5 Mbit/s, s | Verdict |
|---|---|---|---|
| Outlines also for batches that a peer was never sent | 41 | | A quarter of a starved peer's receipts left records out. |
| A batch every 150 ms while batches queue (G, LPG) | 21, 15 | 74\* with LP | No gain |
| Late batches make a node congested (LPGE), and also allow one record in flight (LPGEOQ) | 20, 16 | | No gain. Devices hear of it only in a pong. |
| The edit window is always on (LPW) | 11 | 20\* | See below. |
| Always one record in flight (WO) | 7 | | Each keystroke would wait for the last one's receipts. |

The last two say where the rest is. Devices put about 3,800 unmerged records into the trunks in the burst's first 5 s, before anyone is called congested, and the overload lasts until those are out.
A window that goes by late receipts also holds edits back behind a slow disk, which is why it was taken out before. The next step is a credit that goes by the bytes which wait for a trunk, and reaches devices unasked.

## Tests

`edits/sending_once.rs`, and `a_batch_that_has_waited_long_in_a_full_trunk_still_saves_its_edits`. In every simulated run, a check fails if an honest origin sends a record of its log whole to one peer twice.
`upload-again-for-receipts`, `repeat-a-batch-whole` and `believe-an-outlines-header` plant bugs.

The simulator's tenfold overload still clears slowly. Its lines are filled by dials, and not by records.

## What it deleted

Little. Late receipts no longer cause an upload, but the timers, the congested mode and the edit window all remain. Commit 121407af took out 101 lines of source and added 350.
