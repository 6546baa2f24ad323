# Compressing large content

**The problem.** Imports and snapshots crossed the network at full size. Relays cannot compress what is encrypted, so devices must.

We compressed one Yjs update of 7.3 MB, with 36,000 shapes that have random ids, random coordinates and a few English words each. The times are from one run on a loaded machine.

| Method | Size | Compressing | Expanding |
|---|---|---|---|
| LZ4 (`lz4_flex`) | 50% | 31 ms | 7 ms |
| DEFLATE (`miniz_oxide`), level 1 | 43% | 98 ms | 52 ms |
| **Level 2** | 38% | 112 ms | 42 ms |
| Level 3 | 38% | 148 ms | 24 ms |
| Level 6 | 36% | 639 ms | 38 ms |

The aim was a third, which this board misses. It is compressed within one turn of the device, so level 6 would hold up typing for little gain. Small edits are not compressed.

**The bound.** DEFLATE can expand a thousandfold, so 1 MB of a group's quota could have taken 1 GiB of every member's memory. Readers therefore allow 16 times the compressed size, and authors pad to that.

**Snapshots** use the same function. Writers compare them uncompressed, and a notice gives the uncompressed size, so relays ask for them as often as before.

**Tests.** Most scripts fill edits with one letter and count on their sizes. The simulator therefore uses level 0, which takes the same path, except in a quarter of its seeds. Transfers on real processes use random content.
