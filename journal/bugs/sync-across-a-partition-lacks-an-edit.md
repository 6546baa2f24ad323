# A sync that a partition interrupted lacked a saved edit

**Open.** Seed 13046616 was the one failure among 20,000 more fresh seeds at a956a4a.

**How it showed.** An edit was saved at a lying relay's log. A reader then began a sync, and one honest witness named that record, while the others did not have it. A partition cut the reader's relay off from that witness.
About 2.3 s after the round began, the reader called the board synced without the edit.

**Cause.** We read only part of the trace. It looks like the rule that one relay alone can delay a sync and not prevent it, which the guarantees list under "What cannot hold". The simulator's check does not excuse this run, and we did not widen it.
There was no time to tell whether the reader gave up sooner than that rule needs.

**Test.** `a_sync_that_a_partition_interrupts_has_an_edit_that_a_liar_and_one_other_relay_saved` is expected to fail. It is a bare seed, so any change of timing may end it.
