# Undo doubled words that another program had restored

**Found by** the developers, when they undid [the dropping of doubles](second-restore-drops-words.md).

**Cause.** A restore keeps letters by how they read, so it can reuse an earlier copy for other words. Only the app's own restores were looked over for that, and so only those were trusted to name their originals.

**Fix.** An Undo first looks over each restore that its page has heard of. That restore cannot have reused the Undo's own copies, and every earlier copy of the same words is taken to be reused. Our first form looked only at copies that still showed, and lost a letter that had been reused, deleted and brought back.
The second also took later copies of the restore's own letters for reused, and a model tester got those doubled. `nor what the app has restored after that` shows it.

**If the two cross,** we believed that nothing says whether the restore has seen the Undo's copies. But the restorer saw nothing between a copy's left neighbour and the end of its original, so any Undo's copy that lies there was unknown to it, and cannot have been reused.
An editor that finds one looks the restore over at once (`crossed-restores.ts`), and the double goes. Of 200 random histories with such crossings, 25 ended with doubled letters before and 10 do now. None lacks a letter that nobody had deleted.

**Still open.** An Undo's copy lies before the first of its letters, so a restore of only the later ones leaves no such evidence. A restore by release 0.6 names no originals. Doubled words are better than lost ones.

**Tests.** `Undo does not double what another program has restored` and `so they do if another program restores`. `nor does an Undo that crosses such a restore` has the crossing, and `nor one that crosses a restore of only the later of its words` is expected to fail.
