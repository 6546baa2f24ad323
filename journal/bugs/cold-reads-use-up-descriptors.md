# A node with nearly all its connections exited when viewers opened long boards

**Found by** a model tester, in 0.8.0.

**How it showed.** Six viewers opened 360 boards from a cold, slow disk, each spread over twelve heap files. The node could open 1,024 files and held 480 other connections. It exited with “the disk failed: Too many open files”.

**Cause.** Devices may take all descriptors but 512. Since 0.8, up to 64 threads read pages, and each kept open the files of all 32 values that it had announced to the disk. That is up to 2,048.

**Fix.** A reader keeps one heap file open. The disk goes on fetching after the file is closed, and the reader's lease keeps it from being deleted. The store now needs at most 256 descriptors for the index's cache and two for each thread.

**Cost.** A value that is read ahead from another file than the last costs a second `open`.

**Test.** `a_reader_keeps_one_heap_file_open` in `crates/storage/src/disk/read_ahead.rs`.
