# What a lying origin could still do to a board

At 1d0d630, 43 of 100,000 seeds with a liar never came to rest. They had five causes.

| Seed | Cause | Mend |
|---|---|---|
| 28654 | A branch had to begin at the start of its log, which relays had trimmed. So two stories that parted after a trim were never both copied, and a saved edit could stay at one relay. | A branch may be *grafted* at a trimmed base. |
| 5548 | Each lie became a full copy of the log at every relay, and readers paged through them all. | An origin waits minutes to tell a second story of its own. |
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

We first admitted an origin's second story at once and paused afterwards. With four honest relays that still made up to
eleven copies, and 2 of 16,000 seeds timed out paging. But a story refused from its origin loses nothing, as no receipt is
given. Waiting first leaves at most one story for each honest relay. In a minute of lying, 3,000 stories or invented logs
now leave at most 12 and 100 logs, the bounds that `tests/edits/liars.rs` sets.

## Streams

Naming the earlier stream in the new one's first record would cost no round trip. But whether a record counts would then
depend on another stream, through every rule for removed writers. Waiting costs one round trip for each restart that
left unsaved edits.
