# A move of shards lost a removed writer's saved edits

**Found by** a model tester who tried to break the handover of shards. Going through every table for the same mistake found the other rows below.

**How it showed.** Two relays saved an edit, missed its author's removal, and came back with new maps. Every `status --wait` passed, and no member ever showed the edit. No disk was lost.

**Cause.** An heir released its keeper once it had the records and the votes. A node knows more of a shard than those show:

| What the keeper had | What happened without it |
|---|---|
| Pledges | The edit above did not count. The keeper's review also deleted them unpublished. |
| The fence that it would have raised | An heir votes before it has the records. If a removal committed during five moves, every fence was empty, and *all* of that writer's edits stopped counting. On the real programs, four boards of four came up empty. |
| Which snapshots are confirmed | [Trimmed boards were stranded](fixops-five-moves-strand-trimmed-board.md). |
| Which blobs are freed | The heir could copy one back, and would call it absent to a reader that should have looked for the snapshot. |
| Revocations that it had yet to carry | A node that was being filled took every revocation for an old one. After five moves the revoked device kept its seats. |
| Welcomes | [The heir could take an epoch from someone who lacked its Welcome](manual-refills-lose-welcomes.md). |
| Forks, waiting intents and unfinished snapshots | These could be missed, by the code. No script shows harm. |

**Fix.** After the records, the heir copies the keeper's *notes* (`owner/repair/notes.rs`), and only then bears witness or releases it.
One kind of note is what the keeper holds of each board, with its epoch. If the heir knows of a later removal, it raises the keeper's fence for it. That is what the relay would have signed had it only been down.
A keeper reviews no pledge and trims no board of a shard that it keeps. Every revocation that a node copies is carried once it has caught up.

`Table::in_a_move` says what becomes of each table, and has no default, so a new table does not compile until that is decided. The list of tables to erase follows from it.
Allowances stay behind, since quotas count at each node. So do the marks of a full disk, because an heir catches up with three other relays by itself.

## Designs that lost

These were reasoned through and not built.

| Design | Why not |
|---|---|
| The keeper publishes all its pledges before it offers the shard | After an outage that is a second record for each edit, and devices keep every proved digest for good. It also does nothing for edits whose pledges are gone. |
| The heir pulls the records before it learns any epoch | It could not vote until its last record had come, and a late keeper would still come after the removal. |
| Copy the keeper's rows byte for byte | An heir may have been serving the shard for hours when its keeper returns, so each kind needs a merge. |
| The heir searches all its directories for revocations, as after an upgrade | That looks up every user, where only those with a revocation need it. |

**Wrong guesses.** Three of the six scripts passed at first without the fix. The simulator's heirs happened to pull from their keepers before they learned the epoch, and the remover had merged the edit and published it again.
We also handed over each open proposal, until voters came to finish any vote that they hold.

**A regression.** Another fix changed what `last_revocation` returns, and heirs then raised a fence after any move, for a removal that had not happened. A model tester found that by reading. `an_heir_raises_no_fence_for_a_removal_that_its_keeper_knew_of` shows it.

**Tests.** `edits/moves.rs` and `heirs_carry_a_revocation_that_their_keepers_had_yet_to` in the simulator. `an_heir_ends_up_with_each_of_its_keepers_rows` compares the two stores.
The moving seeds now remove a writer behind two movers' backs, lose endorsements, and end with five moves. Before the fix, four of CI's 60 lost an edit and two never ended a move. After it, 2,000 fresh ones passed.

**Cost.** A handover reads each board's heads once more. An heir or a refilled node looks up each user who has ever revoked a device, three times in ten minutes.
