# A sync that a partition interrupted lacked a saved edit

**Found by** seed 13046616, the one failure among 20,000 fresh seeds at a956a4a.

**How it showed.** One honest witness named an edit that it had saved with a liar. A partition cut the reader's relay off from that witness, and 2 s later the reader called the board synced without the edit.

**Cause.** Its relay said that fewer than four could answer, and three relays were then enough to dismiss the fourth's claim. We had first taken it for the case that no wait closes.

**Fix.** Only four relays outweigh a claim, and a claim outlasts its round. [One tracker for witnesses](../one-tracker-for-witnesses.md) has the trace.

**Test.** `a_sync_that_a_partition_interrupts_has_an_edit_that_a_liar_and_one_other_relay_saved`, which is now a script.
