# Damage in a device's store

## Problem

One changed byte in a stored board was shown as the synced board. Records are checked when they arrive, and the stored cursor then says
that they need never be read again. Neither SQLite nor IndexedDB checks a value.

## Options

These were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| SQLite's checksum file system, and another mechanism for IndexedDB | Written twice, misses an app's own `Storage`, and a bad page fails the whole store. |
| Keep the signed records and verify them at each start | A third of a cold sync is signatures, and a snapshot has none for each edit. |
| A hash of each board, in one row | Must be recomputed or chained at every write, and covers no key or attachment. |
| **A CRC-32 of key and value at the end of every row** | Four bytes a row, in the one place through which the core reads and writes. |

A damaged row that relays can supply again is left out, and its board or blob is erased and fetched again. Any other stops the device, since
guessing at a key or an unsent edit would be worse. The version's row has no checksum, so that an older release still refuses the store by name.

## What a checksum misses

A row whose *key* is damaged is not found by the scan for its board, so nothing checks it, and the board is silently short. A board therefore
has a row that counts its rows, and a blob's marker counts its chunks. The end-to-end test changes a byte in the value of every row of a real
store, and in the key of every replaceable one.

Left: a damaged key of an irreplaceable row may hide the row and raise no error. A store of an earlier release is rewritten in one batch, so
its attachments pass through memory once, and damage that it already had is sealed in. A device that has stopped for damage cannot export its other unsent edits.
