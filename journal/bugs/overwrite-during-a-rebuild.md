# A value that is set during a rebuild does not replace the device's own earlier one

**Found by** seeds 95018087 and 95001792 at commit 62f503c5, and traced by a model tester. Seed 95090720 is of the same kind.

**How it showed.** The newcomer "was given text that was deleted before it joined", with no liar.

**Cause.** The founder sets a key twice. Between the two it reads a snapshot's notice and rebuilds its board, most likely for rivals, since it starts a new stream and rebuilds at later snapshots too.
The second value is then set in a document that lacks the first. So the two are simultaneous, and no edit deletes anything.

- In 95018087 the rebuild is at 23,797 ms, the second edit at 23,908, and the first is merged again at 24,700. The document was empty. The add goes ahead without a renewal, and the newcomer reads both records.
- In 95001792 the rebuild is at 12,764 ms and the second edit at 12,845. The first is merged again at 12,814, but another author's edits, on which it seems to build, come only at 13,007. The add goes ahead after a snapshot that covers the first edit alone.
  That the second deletes nothing is inferred here, since the device would otherwise have waited for a snapshot that covers it. Traces do not show what an update holds.

**The check is wrong** to call the text deleted, since it never sees that the second edit has deleted it. The first value may even have won. If it has lost, the leak is the known one of [hidden content](hidden-content-reaches-later-guest.md).

**The system has a fault too,** which the known issues lacked. During a rebuild the document lacks the device's own saved edits, and takes new ones. By Yjs's rules the later value can then lose to the earlier. Nobody has checked which won in these seeds.

**Fix.** The app [keeps the board as it was](../reading-afresh.md#what-the-app-has-meanwhile) until the new reading is synced. The check is unchanged, since the second value now does delete the first. `a_value_that_is_set_during_a_rebuild_replaces_the_earlier_one` shows it.

A board that is rebuilt to shed edits [keeps the rest](../reading-afresh.md#a-board-that-sheds-edits): `a_value_that_is_set_while_refused_edits_are_shed_replaces_the_earlier_one`.
