# Reading the package's store on demand

## Problem

The core reads its store without waiting, and IndexedDB and LevelDB's iterators cannot. So the worker loaded every row but attachments' chunks at each start.
A model tester of 0.5.0 found that a store of 3 GB took 9 GB of memory. At 4.2 GB it passed what WebAssembly can address, and both the device and `salvage()` crashed.

## Options

Only the last was built. What is said of the others is reasoning, and was not measured.

| Option | Verdict |
|---|---|
| SQLite as WebAssembly on the origin's private file system, and natively in Node.js | The core would not change. But a frozen tab keeps its exclusive file handle, so no other tab could take over. It adds hundreds of kilobytes to a download that is too large already, and every store would have to be copied. |
| A second worker that reads while the first waits in `Atomics.wait` | Pages would need cross-origin isolation, which most apps cannot have. |
| Suspending WebAssembly on a promise | Node.js 20 and the older browsers that we support lack it, and every call of the core would become asynchronous. |
| Sorted runs of rows in `Blob`s, read with `FileReaderSync` | It is a storage engine of our own, for browsers only. |
| Keep all keys in memory, and load values | A board has up to hundreds of rows. LevelDB also reads every value to list the keys. |
| **Load a board's rows before the core needs them** | No format changes, so nothing is migrated. The core already waited for chunks in this way. |

## Design

Four tables hold all that grows with a board. They are read only when a board opens, when its waiting edits are sent or refused, and when a closed board's news is judged. Editing only writes them.
So they stay in memory for one turn, even for an open board, which used to be there twice. Erasing a board that is not loaded deletes by prefix, in the same transaction as the rest of its turn.
None of the four is covered by the census, and a board's rows were always checked as it opened, so damage is noticed as before.

Chromium keeps a large value in a file of its own, and fails a whole range if one such file is gone. The range is then read row by row, and the lost row comes out empty, so that it counts as damaged. Leaving it out made `salvage()` call its board whole.

A read does not wait for commits. The driver lays all later writes over its result, so a device whose storage is full can still open and export boards.
Tabs' requests queue behind one that waits for its board, since closing relies on their order. Edits of open boards pass that queue.

A read that was not announced would stop a device only in the package. So the simulator's stores fail every such read, and in a fifth of the seeds they also take time to load.
The map in memory moved from the package's core to the device's crate, where a property test compares it with a whole store.

`salvage()` reads one board at a time. Its result can still be larger than memory, so it can be asked for in parts. At first each part listed all keys, so that LevelDB read the whole store for each.

## Results

[The manual](cut-from-the-manual/web.md#working-on-the-package) has the figures, from a heavily loaded machine. A store of 4.5 GB starts in 0.3 to 0.6 s and about 110 MB. The time follows the number of boards and no longer their size: 10,000 boards take 0.5 to 1.2 s.
Salvaging in parts of 200 MB took 48 s for 3 GB in Node.js while each part listed all keys, and then 37 s for 4.5 GB. The old commit was not measured again with this benchmark.

## What is left

- **Groups' MLS states and epochs are still loaded at the start.** About 35 places read them, and take a failed load to mean that the device has no seat. Some would then skip a removal that the device owes.
- **So are the outbox, a few small rows for each board, and the keys of chunks.**
- **A store of release 0.4 or earlier is loaded whole once,** for its upgrade.

## What it deleted

The loading of every row at each start went, and so did the second copy of each open board in memory. Commit f18c80e8, which also brought encryption and shredding, took out 455 lines of source and added 1,875.
