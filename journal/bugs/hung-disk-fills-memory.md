# A node whose disk hung kept fetching edits into memory

**Found by** a model tester of 230106d0.

**How it showed.** While members saved large edits and synced, the node's memory grew by a little more than each edit.

**Cause.** A node with a stuck disk dropped batches and held back routine pulls, but still pulled what a sync showed it to lack. Its witnesses also piled up without a bound, waiting for the disk.

**Fix.** It starts no pull while its disk is stuck. At most 32 MiB of messages pile up behind a slow sync, and further ones are dropped as if they were lost on their way.

**Tests.** `a_node_whose_disk_hangs_copies_nothing_that_syncs_show_it_to_lack` and `only_so_much_waits_for_a_disk_that_hangs`.

**Cost.** None on a sound disk.

## Epochs

**Cause.** Such a node still learnt epochs, since it must enforce removals, and each stayed in memory.

**Fix.** Once 256 MiB more wait than should, the owner ignores other nodes, sends no heartbeats and puts off devices' requests about epochs. That is a cut, which is a tolerated fault, and the briefing at its end keeps removed devices out.
Dropping only epochs would have needed a second way to tell that a removal may have been missed. Ending the process would have hidden the reason from `status`, and a process that waits for a disk may not end.

**Test.** `a_node_whose_disk_overflows_takes_no_epochs_and_still_serves_no_removed_device`. No test fills a real store that far.

**Cost.** Its devices move to other relays, even those that only read.
