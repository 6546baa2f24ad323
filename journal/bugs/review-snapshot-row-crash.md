# One user's snapshot notices crashed four relays

A model tester of 6dba9c2 found it while reviewing the relay. The same tester suspected that many confirmed snapshots also freeze relays, and that a large frame of the write-ahead log does not replay.

**How it showed.** After 50 confirmed snapshots of 64 KB, 500 small notices put 4.8 GB into one commit, past the 32-bit offsets of a tail.

**Cause.** A board's snapshots are one row, which each notice reads and writes whole. Only the unconfirmed ones were bounded. Comparing two was quadratic in their logs.

**Fix.** The row is bounded in count and bytes, and a confirmation that finds no room is passed over. That only leaves a board longer. Heads are compared by binary search.
A bounded row is still a thousand times a small notice. So a notice pays for 16 times its size, and the rest comes from a budget of 8 MiB a second, one for each peer and one for the logs.
Reads are bounded for each turn, in `owner/heavy_reads.rs`. A tail's offsets have 64 bits.

**Options.** A row for each snapshot would end the rewriting, but every decision needs all snapshots' heads, which are most of a hostile row. It would also change the store's format. A cache of rows lets 40 bytes of subscription pin megabytes. One write for each commit still gives a row for each beat.

**Wrong guess.** At first a turn that had read its fill refused every subscription. Anyone could then have closed a relay by filling each turn. Now only the groups and users whose rows were read in that turn are refused.

**Test.** In `crates/relay/tests/hostile`: `small_notices_after_large_snapshots_cost_about_their_size` and `a_board_keeps_few_snapshots_and_takes_one_that_includes_them`. In the store, `a_frame_of_over_4_gib_replays`.

**Cost.** While someone spends the logs' budget, notices of other boards with large rows are passed over too, so those are trimmed later. The files of the write-ahead log still never shrink.
