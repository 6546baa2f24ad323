# Edits stayed unseen for a whole cut to one relay

**Found by** the rig's heals, where two such cuts of twenty took 10 s until edits were seen. Its records were not kept, so we do not know which of these two causes it met.

**What failed.** A script of the heals with five editors never took over 3.8 s, even with changes in flight. It took viewers, and a relay that loses its peers 0.9 s before the devices lose the other four. Then 4 of 12 cuts took 6.2 to 7.3 s, which is until the heal.

| Cause | Fix |
|---|---|
| A device dials ever more rarely while its trouble lasts, and only a prompt pong or a saved record ended that. A viewer that had failed over got records and so never pinged. At the next cut it counted its trouble from the first, and dialled one relay every 2 s. | A device that is in use pings every 3 s until a prompt pong has ended its backoff. |
| Three other relays had signed for an edit, so its author had dropped it. The one relay in reach had missed it, and its readers could merge none of that author's later edits. Only other writers handed in such records. | An author keeps its own records until witnesses confirm them, and hands them in to a relay without a majority. |

We fixed the second first, and the script's slowest cuts did not change. With both, the slowest of 24 cuts takes 5.1 s, of which 0.9 s are before the cut.

**What stays,** with no promise of a time against it. A viewer notices silence only after 3 s, and so takes up to 4.8 s to see an edit. A shorter wait would cost a ping from every viewer in every lull.
A relay that has missed edits which witnesses have since confirmed gets them only when a second relay is back.

**Cost.** An open board holds its own records for up to 16 s longer.

**Tests.** `a_viewer_meets_a_cut_without_the_backoff_of_its_last_failover` and `an_author_hands_in_its_settled_edits_that_the_one_relay_in_reach_has_missed`.

**A fault in the fix.** Seven of 20,000 fresh seeds failed, each with a relay that corrupts records. An author handed in the copy of its record that such a relay had echoed, and never checked it. It now checks the signature first.
The test is `an_author_hands_in_no_copy_of_its_edit_that_a_relay_has_spoiled`.
