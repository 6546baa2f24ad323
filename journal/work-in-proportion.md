# A device's work in proportion

## Problem

Public reports from other sync products were tried on the npm package of 0.7, and nine of fourteen failed. None lost an edit. Each was work that grew with the wrong thing:
with all that waits, with the whole board, or with the hours since the last pause. A model tester's app also took far longer than on Hocuspocus to start and to read a space.

All times here are from one 32-core machine that was building other things at a load of 230 to 360. The benchmarks ran ahead of those builds, and the reproductions did not.

## The five kinds

| Kind | Cause | Change | Before | After |
|---|---|---|---|---|
| Each event visits all that waits | Each saved upload woke all others, and each of those summed over all | `Uploads` keeps the totals, and a freed window wakes one upload, which wakes the next | 2,000 files unsaved after 120 s | 8 s, and a keystroke waits 0.4 s |
| | Every waiting call was asked after every turn | The core names the topics that it has attended to. Beyond 32 waits, both drivers ask only about those, and sweep the rest once a second | | |
| | The list of started calls was written for each call, and each `whenSaved` was looked at for each change | One write a turn, and one queue of waits | | |
| | A board's status walked its outbox | The counts are extended as the queue grows | 5.7 ms an edit with 10,000 offline, 2.8 with 1,000 | 1.6 and 2.7 |
| | Each renaming sent the whole list | Calls that overlap share one | 1,000 boards renamed, trashed and purged in 15.1 s | 0.8 s |
| | A removal copied and mended the whole catalogue | It takes only its own notes | 2,000 in 9.0 s, 200 in 0.3 | 2.0 and 0.2 |
| An edit passes over the board | A kept board was loaded, copied and closed for each hint | It stays open while it changes, and copies come 5 s apart for each megabyte | 17 to 21 s of processor time in 20 s | 1.9 s, and 2.2 without the edits |
| | Any repeated id was compared with the whole board | A search back from the newest update finds the earlier copy. Only a difference needs the whole | | 300 edits on 30,000 shapes cost as much each as 30 on 3,000 |
| Upkeep waits for a pause | A fold needed a moment with no unsaved edit | The board is marked, and folded up to the mark once the edits before it are saved | A store of 84 MB after 80 MB of overwrites | 20 MB, like a reader's |
| One slow thing | Cursors queued ahead of edits | One batch of the latest states at a time | Edits 21 s late | 32 to 120 ms |
| | Two lookups of a dead name took Node.js's two places | One lookup a name, and its last address after 100 ms | Saved 4.4 to 5.0 s after an outage | 0.15 to 0.57 s |
| | A hidden tab's timers | The worker prompts a view that has been silent for 20 s | Three departures in 180 s | None |
| Long work on the loop | 2,000 calls were handled before the next turn | At most 32 or 8 ms a turn. Edits pass the rest, but no removal | A keystroke waited 3.6 s | 0.12 s |
| | Every due commit was built in one turn | Two a turn | 20 in a turn | At most 4 leave together |
| | The Rust SDK loaded a board under its lock | It builds the state on the caller's thread, and adds what was stored meanwhile | | Not timed |

Wrong guesses:

- Sharing out the calls gained nothing in Node.js at first. Turns were messages to a port, and Node.js takes up to a thousand messages of one port before it looks at any other input. `setImmediate` fixed that, and the figure above needs both changes.
- A kept board that stayed open after its reading never ended its check, and so was loaded again each time that it closed. The test that waits for the closing found that.
- Bounding the time spent on waits, as is done for open boards, was considered and not built. It hides the cost, and each keystroke still visits everything.
- An index from ids to updates was considered for repeats. It would cost every edit memory, and the backward search costs only a repeat.

## The users' bugs

- **Another board's attachment.** We first took a synced board with no note of the id as proof. That broke a promise which three tests hold: an id that comes by chat from an author who is offline is waited for.
  Now the wait ends only if the device knows the id from another board, as the one that copied it does. Others still wait, and their diagnosis says why. A check that binds an id to its board would take a million hashes, beside the one that 0.7 expects.
- **A mistyped board id.** Asking the index cannot work offline or before the first edit. A new key ends in a check of 48 bits. Keys from 0.7 have none, so only a key that is one slip from a passing one is turned down.
- **The list's order.** A third map in the index has each board's maker and date, at about 80 bytes a board. Release 0.7 passes over it.
- `keepCurrent()` on an open board now gives a copy. The wrong diagnosis of a recovered editor and `create: false` had been dealt with by [signing in](../docs/web.md#signing-in).

## Beside Hocuspocus

`web/scripts/bench rival` runs one notes app on both in Chromium, in turn. It has no editor and no search index, which added the same 0.25 to 1.2 s to both sides in the tester's app. So its ratios are harsher than the tester's, and the differences are comparable.

| Median ms | Before | Hocuspocus | After | Hocuspocus | Ratio | Wanted |
|---|---|---|---|---|---|---|
| A first visit, until a saved keystroke | 750 | 88 | 656 | 99 | 8.5 to 6.7 | 1.25, or 180 ms more |
| A return visit, until a list of 2,000 boards | 464 | 88 | 438 | 84 | 5.3 to 5.2 | 1 |
| Reading 2,000 boards on a new device | 16,305 | 1,242 | 9,687 | 1,230 | 13.1 to 7.9 | 2.1, or 2.6 s more |
| The core with Brotli, KB | 1,255 | | 1,335 | | | 700 |

**All four are missed.** A profile of the worker in Node.js, for each of 1,000 boards of 9 KB:

| ms a board | Before | After | What changed |
|---|---|---|---|
| Sending the list again | 1.13 | 0.15 | The pause doubles while changes go on, up to a second |
| Merging, and the copy for the app | 1.51 | 0.77 | The `document` crate is compiled for speed. That and this release's other work are the 80 KB. |
| Five witnesses' signatures | 0.93 | 0.96 | |
| The record's signature and decryption | 0.48 | 0.48 | |
| All the worker's work | 6.6 | 4.6 | |

On loopback the worker is the limit. On a real network it was four boards to a round trip, so places are now added for as long as no reading gets slower, up to 64.

## What is left

- **Reading.** The target leaves 1.9 ms a board, and signatures and decryption alone take 1.4. It needs one witness for many boards of a space, which is a change to the protocol, and a second worker.
- **Starting.** Of a return visit's 420 ms, 170 pass before the core runs, and 40, 45 and 28 go to opening the device, loading the index and making the list, in code that the browser has yet to optimise. Trying the worker's copy took 28 more, and now runs beside the start.
  Matching Hocuspocus takes a list that is stored apart, encrypted, and shown before the core has loaded. A first visit spends 265 ms on fetching and compiling the core, and 270 on founding a group and saving.
- **The download.** [No library is large](the-size-of-the-package.md), so 700 KB takes splitting the core.
- **One large piece of work still holds up a turn:** merging a large update or snapshot, a fold, a copy for the app or a version, one commit of a large group, and in the npm package loading a board. On 30,000 shapes a keystroke waited 90 to 560 ms.
  A board's base is one update whose clients depend on each other, so it cannot be cut into steps as it is. The core would have to hand such work to its driver as jobs.
- A kept board makes way when others wait for its place, so more than four large ones that all keep changing are still loaded again and again.
- Calls that are made one after another each still get the whole list of a space.

## Each call at ten times its size

`web/scripts/bench proportion`, in Node.js. Processor time includes the other clients of a case. A keystroke is on a board of another group, until it is on disk.

| Calls | Sizes | Time, ms | Processor, ms | Memory, MB | Slowest keystroke, ms |
|---|---|---|---|---|---|
| edits offline, each with whenSaved | 1000, 10000 | 2741, 15586 | 3027, 18203 | 36, 156 | 10, 224 |
| edits that a second provider repeats, one for each 100 shapes | 3000, 30000 | 331, 3168 | 552, 5053 | 5, 30 | 9, 6 |
| awareness states | 1000, 10000 | 15, 121 | 60, 404 | 2, 0 | 41, 288 |
| addAttachment | 200, 2000 | 420, 4585 | 668, 7140 | 7, 36 | 64, 134 |
| addAttachment of a stream, with onProgress | 100, 1000 | 304, 3236 | 618, 5725 | 16, 239 | 79, 674 |
| attachment, attachmentStream | 100, 1000 | 190, 1578 | 294, 2414 | 6, 56 | 13, 82 |
| removeAttachment | 200, 2000 | 204, 1976 | 306, 2738 | 7, 4 | 94, 127 |
| createBoard in a space, one by one, and flush | 200, 2000 | 430, 3578 | 595, 4754 | 5, 39 | 6, 7 |
| providers that open, write and close | 100, 1000 | 533, 7386 | 944, 10611 | 18, 65 | 121, 387 |
| rename, trash, untrash, purge | 100, 1000 | 139, 791 | 221, 1448 | 4, 43 | 28, 28 |
| sync and keepCurrent on a new device | 100, 1000 | 777, 5939 | 828, 6691 | 12, 42 | 9, 51 |
| export of many boards | 100, 1000 | 698, 6869 | 652, 8775 | 15, 47 | 5, 35 |
| subdocuments | 100, 1000 | 514, 7831 | 906, 10815 | 10, 64 | 139, 304 |
| a new provider, disconnect, connect | 3000, 30000 | 61, 412 | 163, 740 | 1, 11 | 21, 157 |
| export, refusedEdits, discardRefused, recover | 3000, 30000 | 30, 96 | 68, 159 | 0, 0 | 7, 6 |
| the calls for versions | 3000, 30000 | 270, 1281 | 445, 1607 | 5, 35 | 16, 427 |
| createBoard with a group of its own, rename, delete, clear | 20, 200 | 467, 5769 | 664, 6527 | 7, 41 | 53, 104 |
| add, members, setRole, remove, join, leave | 3, 30 | 379, 772 | 641, 6424 | 6, 46 | 23, 77 |
| createInvite, invites, revokeInvite | 3, 30 | 170, 1441 | 166, 1246 | 3, 7 | 24, 51 |
| setName, rotateKeys | 3, 30 | 98, 826 | 106, 839 | 1, 9 | 14, 27 |
| devices, standing, diagnose, published, renameDevice | 100, 1000 | 46, 194 | 64, 406 | 3, 14 | 37, 43 |
| linkDevice, revokeDevice, signOut | 1, 10 | 583, 1373 | 858, 8892 | 20, 190 | 13, 56 |

No processor time grew over fifteenfold. The benchmark marks the streams' memory, since each open stream has a buffer of a megabyte, which is in proportion.
It leaves out the calls about owners and recovery keys, `salvage`, `erase` and the Rust SDK. Keystrokes still wait over 50 ms in most of the large cases, in some because the benchmark's own thread is busy making the calls.
