# A newcomer reloaded one snapshot for ever

Seeds 120040391, 120050446, 120050964, 120052301, 120052557, 120071470 and 120090824 at 0694ad73 all had this cause, and all pass with only its fix.

**Cause.** A relay hid a liar's story up to the head of an old snapshot, and hid that snapshot too. The newer one on offer did not know the story, which had parted from the others after that head, or had reached the writers late.
So the reader was told that the log began at a place to which no snapshot led it. [Hiding the past beside stories](two-stories-open-the-past.md) brought this in.

**A wrong guess.** Retired logs were blamed, since the first three seeds had some. They play no part.

| Option | Verdict |
|---|---|
| The reader skips to any start that its snapshot passes in a story of the same family, as for a graft. | Rejected. A lying own relay could then call any short story trimmed, with saved edits in it. A stall would become a wrong answer. |
| The relay offers the old snapshot too. | Rejected. It holds the whole board as it was, with all that has been deleted since. |
| The relay sends only the old notice, as proof of the start. | Not built. It needs a chain of notices, of which relays forget the middle. |
| A story is hidden only as far as a snapshot on offer leads. | **Kept.** It changes only the relay. |

The newcomer therefore reads such a story from its start, with the records that it shares with the others. That was already so for a story that no snapshot touched, and the guarantees list it: these are old records that a liar has put in its log again.

**Tests.** `a_newcomer_reads_a_story_that_parts_between_two_snapshots` and `a_newcomer_reads_a_story_that_was_trimmed_before_the_newest_snapshot_took_another`.
