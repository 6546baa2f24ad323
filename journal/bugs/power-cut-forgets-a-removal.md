# A power cut made a device forget a removal

**Found by** a model tester of 0.8.0, on the real programs, with a file system that was shut down without a flush.

**How it showed.** A reader entered the epoch of a removal and lost power 3 s later. It came back beside two relays that had missed the removal, and sealed an edit under the old key.

**Cause.** Entering an epoch asked for no sync of the store. A device that only reads then depends on the system's write-back, which takes about 30 s on Linux.

**Fix.** An epoch that takes rights away is synced at once. The window that is left is that one sync.

**Cost.** One sync on each connected member for each such epoch. Epochs that arrive together share it.

**Test.** `a_power_cut_makes_no_reader_forget_a_removal`.
