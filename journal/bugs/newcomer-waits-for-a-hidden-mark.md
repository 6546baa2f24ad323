# A newcomer loaded its snapshot again and again, and never caught up

**Found by** seed 731000161 at a308da35. It takes no liar, and was never released.

**Cause.** Relays name a *mark* in place of the erased logs that a confirmed snapshot has retired, and a reader that lacks the mark loads that snapshot. But a newcomer gets [the presented snapshot](../presenting-snapshots.md), and earlier ones are hidden from it.
A share does not build on a snapshot that is only proposed, so its list of retired logs is another. If the earlier proposal was confirmed afterwards, relays named a mark that the newcomer could never get. A board needs over 64 logs for that, and each crash of a node adds one.

**Fix.** Relays abridge only as far as the lists of the confirmed snapshot and of every newcomer's start agree. We did not abridge for each reader apart, since witnesses and fences name marks too, and are not made for one reader.

**Test.** `a_newcomer_is_told_of_no_mark_that_only_a_hidden_snapshot_has` in `crates/sim/tests/edits/trimmed/retiring.rs`. A first script raced two confirmed snapshots, and passed.

**Cost.** Such a board's lists of heads are longer until a confirmed snapshot replaces the presented one.
