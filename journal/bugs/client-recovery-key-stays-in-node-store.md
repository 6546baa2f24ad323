# The recovery key stayed in the folder after it was confirmed

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** After `confirmRecoveryKeyKept()`, a search of the folder printed the key.

**Cause.** LevelDB only appends a deletion.

**Fix.** The range that held it is compacted before the call resolves, and once at the start of a store where that has not been done. It takes two rounds, since a compaction does not rewrite the table that it has just made of the log.

**Test.** `web/tests/node-store.test.ts`: "no file holds the recovery key".

**Cost.** Two small compactions, once. The file system may still hold the freed blocks.
