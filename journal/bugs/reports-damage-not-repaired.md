# Some damage failed every start, and some harmless things counted as damage

**Found by** a model tester of 6dba9c2, who followed up earlier reports.

**How it showed.** An empty table or a missing `version` file gave "the disk failed" at every start, and a stray folder aborted the process. From the code, the opposite could happen too: any panic or a stray `.nfs` file had a sound store set aside, and a second setting-aside deleted the first.

**Cause.** Damage was guessed from the kind of error that fjall happened to give.

**Fix.** Checksums decide. If fjall fails or panics, or the last start died inside it, every table is checked against the list. Strays are moved out first. The first damaged store is never deleted, and one that a crash left half made is simply made again. `store/table/` is now synced as a folder, which no test can show on ext4.

**Test.** `crates/storage/tests/index_damage.rs`.

Adding `EINVAL` to the kinds that mean damage would have passed the case, but direct I/O gives it on sound disks too, and an abort gives no error at all. A start after a failure now reads the whole index once.
