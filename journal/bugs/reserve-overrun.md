# Catching up used the disk's reserve, and a rate of 0 stalled every device

Both were leads of a model tester of 6dba9c2.

**The reserve.** An empty node that copied 480 MiB from its peers went up to 143 MiB into its reserve of 256 MiB, on disks of four sizes. The tester had seen 217 MiB. A full disk stops a node, and with it its vote.

The store writes everything twice, and two tails of 128 MiB can be waiting for the second write when the reserve is reached. Free space was also measured only every 200 ms.
What has yet to be flushed now counts as used, and within 1 GiB of the reserve the node measures every 10 ms. The same runs then went 5 to 8 MiB into it.

The cost is that a node within 256 MiB of its reserve can call itself full for a moment, since a tail that is half flushed counts twice. The test is `what_the_store_has_yet_to_flush_counts_as_used`, in `crates/node/src/watcher.rs`. No test in the repository fills a real disk, which takes a mount.

**A rate of 0** meant one byte or request a second, where an operator probably meant no limit. A node now refuses to start with one, and says so.
The test is `a_node_does_not_start_with_a_rate_that_lets_nothing_through`. A rate of 16,000 bytes a second [does work](full-groups-in-seeds.md).
