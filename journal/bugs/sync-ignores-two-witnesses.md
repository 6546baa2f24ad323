# A sync ended at once, though two witnesses named a saved edit

**Found by** seed 77007277, one of 20,000 fresh seeds at 9551f289.

**Cause.** Their head lay below the confirmed end of another of a liar's stories, so the device could neither match nor refute it. They were not waited for, and yet counted towards the four.

**Fix.** Such a witness is a claim like any other, unless its relay has trimmed that log whole. See [one tracker for witnesses](../one-tracker-for-witnesses.md).

**Test.** `a_sync_waits_for_two_witnesses_whose_head_it_can_neither_match_nor_refute`. An older script, `two_witnesses_with_a_head_that_cannot_be_matched_hold_up_no_sync`, demanded the bug. Its forged witnesses now say that they have trimmed the log, which is the case that it stood for.
