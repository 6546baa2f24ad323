# What a turn each millisecond costs

**The rise in CPU since 0.5.0 is the price of its shorter waits, and about a third of it has been won back.** An edit of `workday` costs about 320 µs, against 349 before, 260 in 0.5.0 and a target of 150. Bytes have hardly changed.

## Method

[One pair of runs](figures-of-0.6.md) gave 406 µs against 280, and we guessed at cursors' patches. To find out, [`trial.patch`](a-turn-each-millisecond/trial.patch) puts switches into 9fc6d6dd, and [`trial.py`](a-turn-each-millisecond/trial.py) changes them every 4 s in a shuffled order.
We played `workday` twice on a quiet machine with 32 cores, with seeds 141000012 and 141000014, so each setting has four phases. Before those, 546984e0 ran once, with seed 141000011. All were valid and had no violation.

Phases of one setting differ by up to a tenth, so a step under 4% does not show. The three figures over 400 all fell about a minute into a run, and in none of the threads that we summed. That is probably compaction.
Waits are the excess at p99 for first edits on wired links, in ms.

| Setting | µs an edit, each phase | Main and socket threads, each run | Wake-ups an edit | Seen | Saved |
|---|---|---|---|---|---|
| 0.5.0 | 252, 252, 276, 258 | 221 | 0.60 | 17 to 20 | 31 to 33 |
| Before | 362, 348, 357, 330 | 316, 316 | 1.36 | 6 to 9 | 20 to 23 |
| With 0.5.0's timing: a turn a beat, no forwards or urgent syncs, helpers from 192 calls | 267, 268, 257, 272 | 243, 234 | 0.48 | 19 to 21 | 32 to 33 |
| 1. A helper for each full 32 calls, alone | 452, 319, 414, 321 | 297, 290 | 0.88 | 6 to 8 | 20 to 33 |
| 2. A sync's end starts a whole turn, alone | 334, 349, 330, 350 | 305, 306 | 1.29 | 6 to 7 | 20 to 22 |
| 3. Parity only for awaited frames, alone | 360, 343, 340, 345 | 315, 309 | 1.38 | 6 to 7 | 22 to 25 |
| 4. A message's parts share a write, alone | 404, 342, 339, 342 | 327, 312 | 1.37 | 6 to 9 | 20 to 32 |
| **All four** | 315, 298, 329, 339 | 276, 302 | 0.89 | 7 to 10 | 20 to 21 |
| Those, with 96 calls for a helper | 305, 322, 308, 297 | 277, 273 | 0.77 | 6 to 8, and once 42 | 21 to 23 |
| Those, with cursors' ticks on a grid of 8 ms | 307, 319, 329, 339 | 283, 299 | 0.90 | 6 to 7 | 20 to 24 |
| Those, with turns of 2 ms | 296, 321, 311, 318 | 272, 280 | 0.80 | 7 to 9 | 22 to 26 |

## The cause

With 0.5.0's timing, today's code costs what 0.5.0 does, and waits as long. Turns went from 0.2 to 0.58 an edit. Each has its sleep and its wake-up.
A calm node at this load also mostly counted as [over 70% busy](socket-threads.md), and handed a few calls at a time to helpers, for up to three more wake-ups a turn.

**Wrong guesses.** Cursors' patches add no writes: both versions make 6.5 an edit. Nor do standbys explain it. Seconds 15 to 28, in which they are dialled, cost about 20 µs more in both versions.

## What stayed

Steps 1 to 3 stayed, and the first deleted the gauge of demand. Step 4 saved no writes that we could see, and was taken out again. The grid gained nothing.

**Step 1 costs headroom.** The busiest thread went from 61 to 66% when calm, and from 59 to 80% with a relay down. Waits then were no different: saved was 24 to 27 in both, and seen 69 to 92 in seven phases of eight, with one of 10 under the old rule.
A fuller thread has longer turns, and so hands more over. But the old rule was not compared in the seconds after a kill, and neither ran `saturate`. We chose 32 calls over 96 to keep more of that room.

**Step 3 gains little here.** Trunks carried 1,636 and 1,479 bytes an edit against 1,682 and 1,570, which is within the noise.
A block's parity is as large as its largest packet, so it matters more where batches are small. At 1,600 edits a second, in one run of a debug build on an overloaded machine, it took about 2,540 to 2,070.
Unlike [the earlier patch](forwarding.md), it marks frames and adds no lane, so the same frames leave at the same times.

## What is left

In that small run, edits caused 63% of the writes to devices, proofs of saving 16%, cursors 13% and pongs 5%. Cursors already share edits' writes, and a device pings only when it has heard nothing, so there is no write for a pong to share.
So 150 µs is out of this design's reach. Short names for topics and authors on trunks were not built.
