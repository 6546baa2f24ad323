# A made-up graft hid a saved edit

It was found by reading, while [a like rule](story-hidden-past-any-offered-snapshot.md) was weighed for other branches. No seed's liar makes up grafts.

**Cause.** Readers and relays skip to a [graft's](../second-stories.md#grafts) base if a snapshot covers as many records of any story of that log. No hash links the two, and yet four places took the skipped records for held.

- A liar saves an edit with relay 0, and tells the others a longer story, which a snapshot covers. As the reader's own relay, it then names a graft that begins at relay 0's head. The reader matched relay 0's witness, and was synced without the edit and without a claim.
- A writer put that base among the heads of its next snapshot, which every reader trusts.
- An honest relay that had copied such a graft signed a receipt for the records under it, which it had never stored.
- A witness left out a head at which a longer graft began. This one has no script.

**Fix.** A base that is no snapshot's head is *rootless*. It is a place to read on from, and proves nothing. The cursor remembers it, in a row of its own, so older cursors open as they are.
Such a graft matches only a witness that has lost as much of the story and has no snapshot of it either. Folds leave it out, and no receipt covers a run that begins under a base.

Two rules keep honest grafts from stalling a reader. A relay starts its readers at the first snapshot's head that a graft passes, under whichever name. A reader whose own relay has more of the start than it was told reads the graft again.

| Option | Verdict |
|---|---|
| A reader follows only a graft that begins at a head of its snapshot. | Not built. A liar can get a rootless graft into every honest relay, and could then stop all syncs. |
| Witnesses name all their logs' bases, and a graft matches one that has trimmed as much. | The first plan, dropped on paper. The liar would offer an older snapshot, and a graft at the base to which the others have trimmed under a newer one. |
| The doubt ends once every other relay has been matched. | Rejected. The liar can name the graft first, and have the edit saved afterwards. |
| Witnesses name only the bases into which no snapshot leads. | **Kept.** It adds one byte to a witness of a board without branches. |

**What it costs.** The records of a rootless graft stay untrimmed until writers at a relay with the story's start have covered them.
A graft that an earlier release has already skipped, or put in a snapshot, is trusted as before.
`nor_can_it_to_a_device_that_believed_it_before_its_upgrade` shows the first case, and is expected to fail. An upgrade could take every graft out of its cursors, so that they are read again by today's rules. We did not build that, since it leaves the second case: a head that writers have confirmed looks the same whether or not they read the records under it.

**Tests.** `tests/edits/grafts.rs`. The planted bugs are `graft-proves-its-start` and `snapshot-covers-a-rootless-graft`.

Relays still [took such a graft for a copy](rootless-graft-passes-for-a-copy.md).
