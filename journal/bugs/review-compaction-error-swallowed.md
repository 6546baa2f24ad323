# One failed write ended compaction unseen, and later cost the whole store

**Found by** a model tester of 6dba9c2, who reviewed the store's code.

**How it showed.** After one `ENOSPC` in fjall's worker the node ran on. 256 flushes later the list of tables was written wrongly, and the next start set the store aside.

**Cause.** Ingestion does not look at fjall's poison flag, and lsm-tree writes a level's number of runs as one byte.

**Fix.** The store asks fjall before each ingestion and every second, and stops if the worker has failed. Ingestion also waits at 200 runs, so a merely slow compaction cannot overflow the byte either.

**Test.** `a_compaction_that_fails_stops_the_store`.

The first version only stopped. But fjall does not say why the worker failed, and a damaged table would fail it again at every start, before the slow background check came to it. So a start after any failure checks all of the index's files.
