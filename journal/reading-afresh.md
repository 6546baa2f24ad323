# Reading a board afresh

A device reads its board afresh when it finds [rival edits](bugs/signing-twice.md), or when a snapshot is [undone](undoing-a-snapshot.md). The [sweep at 62f503c5](sweeping-fresh-seeds.md#the-sweep-at-62f503c5) showed two faults in that.

## Where a reading starts

With rivals, a snapshot and the records under it make different boards: the snapshot has dropped a value that the losing copy overwrote. So all members must start from the same snapshot.
The device rebuilt once for each snapshot that it *heard of*, and took it for granted that the rebuild then started there.

In seed 95063392, d2 rebuilt at 8,117.97 ms. A page that its fold had asked for came 0.2 ms later, with the logs from their start. The snapshot then saved no reading and was never loaded, and d2 kept a key that the others lacked.
In 95030258 such a page held only part, and the snapshot was merged over it. Reading the code showed a third way: a relay that does not offer the snapshot yet.

| Option | Verdict |
|---|---|
| Rebuild whenever a snapshot is merged over records | This was the first guess, from 95030258. It misses 95063392, where no snapshot is merged. |
| Only drop pages from before the rebuild | It mends both seeds, and not the late offer. |
| Load the snapshot that a confirmation in the logs names | It needs a second way to judge notices. Not built. |
| Store how far snapshots took the reading before its first record, and compare each offer with that | Chosen. It goes by what the board is, whatever led to that. |

A snapshot that reaches past that start is loaded, and only its loading calls for the rebuild. That costs one more download of it, but a snapshot that cannot be had or believed causes no rebuild, and so no loop.
The list of snapshots that were heard of is gone. A confirmation now only makes the board ask for offers, which it repeats at waits that double from 1 s to about an hour, while it has rivals.

The first version left retired logs out of the start, and rebuilt after any snapshot that was merged over records. Seed 101003139, one of 1,000 with rivals, then rebuilt every 270 ms for ever:
a relay's second story revived retired logs, so an older snapshot seemed to reach further.

That loop has no script of its own.

Pages from before a rebuild are dropped as well. The rule alone would be right, but a fold and a rebuild both begin when witnesses agree, so the same race could repeat.

## What the app has meanwhile

A rebuild emptied the document at once. A value that was set then [replaced nothing](bugs/overwrite-during-a-rebuild.md).

| Option | Verdict |
|---|---|
| Refuse edits until the board is read | A device that goes offline just then could not work at all. |
| Move the edit onto the board afterwards | An update's ids fix its place, and the app's document holds them too. |
| Merge the old board into the new reading | That brings back what the rebuild is to get rid of. Sifting would also take a rival for a known repeat. |
| Keep the old board for the app, beside the new reading | Chosen (`board/interim.rs`). |

The *interim* board takes all that the reading takes, and is stored, so it outlasts a restart. The app gets its reset when the reading is synced, and never sees an empty board. Meanwhile the board is in memory twice, and stored once more.

An edit may now build on a record that few relays hold, and that the rebuild has forgotten. So those records' updates are stored too, and are published ahead of the first own edit, if there is one.
An edit can also build on something that a wrong snapshot has made up, as it could a moment before the rebuild.

## A board that sheds edits

Nothing may build on a refused edit, or on a removed writer's late one. So at first such a board had no interim, and was empty until it had been read.

| Option | Verdict |
|---|---|
| Drop the refused updates from the stored list | The journal may have folded them into the board, and the app may have discarded them. |
| Store the ids that they insert and delete, and take those out | Chosen (`document/shedding.rs`). The ids outlast a discard, and hold no content. |

What a shed edit has deleted comes back if the device still has its content, so the stored board is not folded while an own edit is unsaved. Without the content it stays deleted until the board is read, but keeps its place, so a new value still replaces it.
The app gets its reset at once, and a second only if the reading turns out to differ from the interim board.

The board is still emptied if release 0.5 marked it, which stored no ids, or if it sheds a removed writer's large edit, whose update is no longer at hand. A viewer's is also emptied if the result would not be exact.

### That was wrong, and whole updates replaced it

Taking ids out of a merged board gave boards that no set of edits gives. Scripts showed five faults.

| Fault | Cause |
|---|---|
| [Saved edits were hidden](bugs/rebuild-hides-saved-edits.md). | A record in doubt was shed as if it were known not to count. |
| The board was empty. | The same, for a large edit |
| A replaced value did not come back (seeds 120070796, 120072219, 120080209). | We had blamed the journal's folding. In all three a removal cut a rebuild short, and the copy that came back lacked deleted content. |
| A deleted shape came back. | A saved edit had deleted it too. |
| A saved edit was hidden, and its author's later ones. | It built on the refused edit, which therefore counts. |

| Option | Verdict |
|---|---|
| Mend each in the subtraction | A merged board does not say who has deleted an id, so the fourth cannot be mended. |
| Shed nothing until the board is read | It is the simplest. But a writer that is offline would publish work with its next edit that it had discarded. |
| Merge the stored updates again, without the own refused ones | Chosen. Whatever cannot be left out whole stays until the reading ends, and is published ahead of an own edit. |

Others' edits are never shed from the interim board. A viewer builds on nothing, and a writer would make them count anyway. So every rebuild has an interim board, and the three cases that emptied one are gone, with the test for exactness.

The stored ids now only say which updates are the refused ones. Hashes would not do, since the outbox merges edits. Each id accounts for one update, because a refused edit may have published the whole board again.

[Unsaved edits are kept apart](bugs/discarded-edit-is-published.md) so that they can be left out. One that another builds on can still be on the interim board, so two things had to follow. It is not struck from the refused work for that, and an import that finds nothing new still publishes it.

## What a snapshot covers may be read again

Seeds 120080796 and 120082446 left members with different boards. Retired logs were the suspect, and had no part in it. All members had started from the same snapshot.
One then read a liar's branch from its start, since its relay had another name for it, and so met a rival that had lost inside the snapshot. The winner had been overwritten, so the snapshot had only its place, and the richest copy counted.

| Option | Verdict |
|---|---|
| Skip more of a liar's branches | A branch that parts in the middle shares records with no hash to show it. |
| List the contested ids in the snapshot, as final | It needs a new format, and a rank between two snapshots, since a liar also makes devices load older ones. Not built. |
| Let every id in a snapshot outrank records | The same rank is needed, and a device must store which updates were snapshots. Not built. |
| Choose so that dropping content never weakens a copy | Chosen. The place counts before the content, and a collected id stays collected. |

`nothing_that_a_snapshot_was_made_of_changes_it` states the rule for three snapshots in a row. It at once found a third way: the end of a losing copy split the winner's emoji. Honest updates fold to the same bytes as before, once the deletion behind a collected copy has come.

History must be able to restore collected content inside a deleted type, and a snapshot then forgot that the id was ever collected. A writer could use that, as `nor_does_one_get_there_by_way_of_a_deleted_type` shows.
So a snapshot's state lists those ids after its history mark, and they are read as collected copies. Which of a faulty writer's rivals lies in a deleted type can still differ, and no board shows that.

## The keys that a fold knows

Seeds 95078859, 95057822 and 95081649 all change a relay's key, and only the first was traced. Evidence under a key that the device lacks waits in the snapshot, so the charter was an input that the notice did not name.
The notice now says how many of each relay's keys the fold knew. A confirmer that knows more folds as if it did not. One that knows fewer waits for nothing, since the key may be made up.
If its result differs, it proposes its own snapshot, which the other can confirm.
