# A made-up graft hides a saved edit

**Open.** It was found by reading, while [a like rule](story-hidden-past-any-offered-snapshot.md) was weighed for other branches. No seed's liar makes up grafts.

**Cause.** A reader skips to a [graft's](../second-stories.md#grafts) base if its snapshot covers as many records of any story of that log. No hash links the two.
A liar saves an edit with relay 0, and tells the others a longer story, which a snapshot covers. As the reader's own relay, it then names a graft that begins at relay 0's head.
The reader skips there, matches relay 0's witness by hash, and is synced without the edit and without a claim.

| Option | Verdict |
|---|---|
| A reader follows only a graft that begins at a head of its snapshot. | Not built. An honest relay grafts at a peer's base, whose snapshot may be long gone, so readers would stall there. |
| Witnesses name their logs' bases, and the cursor keeps each graft's. A graft then matches only a witness that has lost as much. | Not built, and the most promising. Any other witness makes a claim, and two of those already lead the reader to visit one. It changes witnesses and stored cursors, and needs a large sweep. |

`a_liar_cannot_pass_off_its_shorter_story_as_trimmed` is expected to fail.
