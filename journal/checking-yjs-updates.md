# Checking a Yjs update before any library sees it

## The problem

[libFuzzer](libfuzzer/README.md) found five ways for one update to exhaust, abort or hang `yrs`. The last was an endless loop,
after 755,000 runs. An update is stored for good, so one writer could hang every Rust client that ever opens that board.

## Options

| Option | Outcome |
|---|---|
| `catch_unwind` | Built first, and kept for panics. It stops no loop, stack overflow or huge allocation. |
| A decoder for `yrs` that bounds counts and depth (`bounded.rs`, 114 lines) | Built second, and removed in 26adc08. It could not see the loop, and the browser's Yjs never used it, so the two clients could disagree about one update. |
| Apply updates on a thread with a time limit | Not built. A thread cannot be stopped, and a limit in time gives each device its own verdict. |
| Our own reader of the format (`document/outline.rs`) | Chosen. |

We had guessed that this meant most of a second Yjs. But nothing has to be merged. It is enough to refuse what no document
writes: a client listed twice, which is how blocks overlap, an item that builds on itself or a later one, a clock over 31 bits,
and a value nested over 512 deep. The verdict depends on the bytes alone and is made in the device's core, so all clients skip the same updates.
[Holding an edit back](what-an-edit-builds-on.md) needed the same reader anyway.

The same fuzz target then ran 15.3 million times in 422 s without a crash, a timeout or running out of memory. It applies one update to
one small board, so it says nothing of two crafted updates that work together.

## What we got wrong

At first only readers checked. An honest app that nested a value 600 deep had its edit called saved and skipped by everyone else,
and all its later edits then waited for that one. Reading the code for this entry showed it. `submit_edit` now makes the same check.
