# Undo doubled words that another program had restored

**Found by** the developers, when they undid [the dropping of doubles](second-restore-drops-words.md).

**Cause.** A restore keeps letters by how they read, so it can reuse an earlier copy for other words. Only the app's own restores were looked over for that, and so only those were trusted to name their originals.

**Fix.** An Undo first looks over each restore that its page has heard of. That restore cannot have reused the Undo's own copies, and every earlier copy of the same words is taken to be reused. Our first form looked only at copies that still showed, and lost a letter that had been reused, deleted and brought back.
The second also took later copies of the restore's own letters for reused, and a model tester got those doubled. `nor what the app has restored after that` shows it.

**Still open.** If the Undo and the restore cross, nothing says whether the restore has seen the Undo's copies, so both stay. A restore by release 0.6 names no originals. Doubled words are better than lost ones.

**Tests.** `Undo does not double what another program has restored` and `so they do if another program restores`. `nor does an Undo that crosses such a restore` is expected to fail.
