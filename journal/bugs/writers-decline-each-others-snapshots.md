# Two writers declined each other's snapshots for good

**Found by** a model tester, on the real programs. Random loads with only kills and cuts met it too.

**How it showed.** After two removals and one relay's crash, a board was never trimmed again, and a full group never got room. One unsaved edit of the second removed writer was pending.

**Cause.** A device drops a fence once it can matter to no waiting record, and [compares what is left](snapshot-waiting-records-unchecked.md) with a snapshot's. It took a fence to matter to any record with a lower position in any log of the same relay.
After the crash, the pending edit was the first of a new log, so the first removal's fences mattered again. One writer had dropped them, and the other now kept them for good.

**Fix.** A fence matters only to a record in a log that may lead to its head: the log that it names, one in which the head was found, or a branch while it has been found nowhere.
No record that is read later makes that true again, so it does not matter when each writer dropped it. Stores that already disagree need no repair, since both writers apply the rule to what they compare.

The tester proposed to go by a log and its branches. But a liar can start a branch at any time, which would bring the same stall back.

**Test.** `a_writer_that_has_dropped_an_old_fence_and_one_that_has_not_confirm_each_others_snapshots` in `crates/sim/tests/edits/snapshots/loose_ends.rs`.
