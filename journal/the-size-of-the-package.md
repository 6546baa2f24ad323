# The size of the package

## Problem

A page downloaded 587 KB with Brotli in 0.3.0, and about 785 KB at 5760462, against a target of 600. The core is 742 KB of that. The scripts, with Yjs, are 43.

## What grew

We read each function's size from the module's name section, and compressed the code again without each family of functions. That gives what
a family adds to the download, which its raw size does not: generic code is large, but its copies resemble each other. These are KB at Brotli's level 9, before wasm-bindgen.

| Family | 0.3.0 | 5760462 |
|---|---|---|
| The device, but for the next two rows | 85 | 134 |
| Its membership | 46 | 75 |
| Its reader and merger of Yjs updates | 2 | 21 |
| Messages and their encoding | 30 | 48 |
| Group rules | 73 | 85 |
| B-trees, and the stable sort that collecting one uses | 57 | 79 |
| Iterators | 28 | 37 |
| mls-rs | 67 | 68 |
| TOML | 34 | 35 |
| NIST curves and other ciphers that the MLS backend links | 27 | 32 |
| All code | 629 | 791 |

So the growth is the release's features, and no library. Static data also grew by 24 KB, most of it probably CRC tables, which do not compress.

## Options

The device's own code compressed worst, to 43% where mls-rs reached 33%. LLVM inlines a function that has one caller even when it optimises for size, so
`end_turn` was 46 KB, with one large stack frame in which every offset differs.

| Core, with Brotli | KB |
|---|---|
| Before | 742 |
| `wasm-opt -Oz` without its inlining | 737 |
| SIMD alone | 726 |
| No inlining of frames over 64 bytes, alone | 701 |
| SIMD, and a limit of 128, 32 or 0 bytes in the last step only | 699, 685, 682 |
| **SIMD, and a limit of 16 bytes in every crate** | **677** |
| That, with functions ordered by name by `wasm-opt`. Left out: 3% is not worth a second toolchain. | 657 |

The raw module grows from 2.46 to 2.60 MB, so a server that does not compress it sends more. SIMD needs Safari 16.4, Chrome 91 or Firefox 89.

Not built: a TOML parser in JavaScript (about 25 KB), an MLS backend with only our suite (about 28), and fewer kinds of B-tree (up to 90, spread over 40 files).
With the ordering, all of them would be needed to reach the target.

## Speed

A new member's sync of 10,000 shapes took the worker's thread 430 ms of CPU before (358 to 478) and 433 after (343 to 510), in five runs each, in turn, at a load of 77 on 32 cores.

On a machine that ran nothing else, `web/scripts/bench` ran three times on each of 1eb3fc7 and db87ed3, in turn. These are medians of 15, with ranges, in ms.

| | 0.3.0, on another day | Before the flags | With them |
|---|---|---|---|
| A new member syncs 10,000 shapes | 1,430 | 864 (681 to 1,124) | 762 (671 to 976) |
| They are opened from disk | 530 | 352 (305 to 443) | 327 (284 to 392) |
| Joining 2,000 members, having been added | 380 | 443 (394 to 574) | 386 (356 to 503) |
| Joining them by link | 700 | 701 (521 to 2,059) | 620 (562 to 1,895) |

The ranges overlap, so all that this shows of the flags is that they cost nothing. The sync met its target before them, probably because the worker no longer has a Yjs document.
Of the worker's time, signatures take about 130 ms,
decrypting 80, checking the updates 80 and hashing 40. None of those is cheap to cut, so we left them.

An hour's further work on the device took the download from 721 to 730 KB. One run of that code, at a load of 74 to 110, took 1.32 s for the sync, 0.66 from disk, and 0.74 and 1.26 to join.
All four are about twice the quiet figures, so that run says more about the machine than about the code.
