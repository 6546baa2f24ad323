# What a lying origin could still do to a board

At 1d0d630, 43 of 100,000 seeds with a liar never came to rest. They had five causes.

| Seed | Cause | Mend |
|---|---|---|
| 28654 | A branch had to begin at the start of its log, which relays had trimmed. So two stories that parted after a trim were never both copied, and a saved edit could stay at one relay. | A branch may be *grafted* at a trimmed base. |
| 5548 | Each lie became a full copy of the log at every relay, and readers paged through them all. | A relay holds an origin to the one story that it was told first-hand. |
| 87397 | A device restarted with unsaved edits and began a new stream. The liar swallowed the old stream and passed on the new, and the device was destroyed. Every board had a gap, and so no snapshot again. | A stream waits until the one before it is saved. |
| 99538 | The only device that could commit sat at a relay that ignored epochs. Its witnesses said so each round, and nothing looked. | It leaves after two such rounds. |
| none | By reading: a liar shows an edit to its own devices only. They kept it unconfirmed for ever, and handed it in nowhere. | The same. |

## Grafts

A reader must skip to a graft's base on someone's word. Its own relay's will not do: that could pass off the end of an
honest log as a graft, and the reader would match the witnesses' heads without having read the start. So a reader skips
only on loading a snapshot that covers the graft's *family*, 24 bits of the log's name that branches now keep, and a graft
stands in for no plain log of another family.

Copying the stranded records into the relay's own log looked simpler. It moves them out from under the fences that
decide whether they count.

## Limiting logs

A cap on each origin's logs lets a liar use up an honest origin's share, since nobody signs a log's name or head. A cap on
each teller never settles, since honest relays must pass on what the liar told each of them. So there are only waits.

Three rules were built in turn. The rates are of seeds with a liar that never came to rest, each on the code of its day.

| Rule for an origin's own second story | Failed | What was wrong |
|---|---|---|
| Admit it, then pause | 2 of 16,000 | Four honest relays still made up to eleven copies. |
| Wait two minutes first | 6 of 20,000 | The liar went on forking stories that relays had copied from each other. Worse, by forging an honest origin's story it could make that origin wait. |
| Admit what agrees with all that this origin has itself told this node. Anything else waits. | 8 of 40,000 | Kept. It cannot be used against an honest origin, and leaves one story for each honest relay. |

A story refused from its origin loses nothing, as no receipt is given. In a minute of lying, 3,000 stories or invented logs
leave at most 12 and 100 logs, the bounds that `tests/edits/liars.rs` sets.

## The last few in 100,000

With pages of 300 bytes and a far relay, a reader gets through about 200 records in the simulator's minute. So those runs
show every wasted record. Enlarging the pages would have hidden all of these:

- Each writer that came from a failed relay handed in the same records, and the relay stored them all: 129 records for
  about 60 edits. It now takes them once.
- A device that left a liar picked its next relay at random, often across two oceans, and went back after 3 and 12 s.
- It blamed the honest relay that corrected the liar's stories, and left that for the liar.
- A relay's witness named a story that lay inside another, which readers of the longer one could not place.
- One uncovered witness held up a sync for 2.5 s times the strain, which is up to 20 s.

After those, 1 of 50,000 failed, for another reason. Readers still read each story from its start. Skipping a shared
beginning would need a waiting record's place under every name that the story has, and was not built.

## Streams

Naming the earlier stream in the new one's first record would cost no round trip. But whether a record counts would then
depend on another stream, through every rule for removed writers. Waiting costs one round trip for each restart that
left unsaved edits.
