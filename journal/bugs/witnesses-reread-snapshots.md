# Questions to a witness read a large row without limit

**Fixed.** Seed 1 of `hostile_seeds` failed with 74.7 MB of work in one turn, for 4,500 bytes sent.

A backtrace in the metered store showed about a hundred reads of one board's row of snapshots, 736 kB each, from `rootless_stories` under `bear_witness`. A witness reads that row for every question about a board with branches. The reads were counted as heavy, but nothing checked the count for a peer's question, and the scheduler prices each as one lookup. We did not trace which change made the seed reach this.

A witness now leaves such a question unanswered once the turn's heavy reads are spent and the board's group is among the spenders. The device asks again, as it does after any lost question. Other groups, and boards without branches, are answered as before.

Holding the whole queue of questions for a turn would lose none, but would let one group delay every other's, so we did not build that.
