# A successor read what the leaver had deleted

**Found by** a model tester of 0.8.0, on the real programs, in five of eight offboardings.

**How it showed.** An owner offboarded an admin and named a successor. The successor's store held text that the leaver had deleted ten seconds earlier, on every board.

**Cause.** After a removal, the writer's records count only under two relays' fences. There were two ways past that.

- A fold whose prefix ended before the fences carried all of the leaver's records unmerged. Its notice still covered their places, so the share took the deletions for hidden. Any snapshot could do so, and fool a later share too.
- A board that had just been opened had not merged those records at all, so it knew of no deletion. The share waited only for witnesses, while a sync also waits for evidence.

**Fix.** A share waits for all that a sync waits for. A writer makes no snapshot while its board awaits such evidence, or has merged something that the fold carries unmerged.

| Not chosen | Why |
|---|---|
| Fold only once the share's sync has ended | It costs every add a round trip, and a timed renewal would still be too early. |
| Require three fences in the fold | Snapshots prune fences, so one late record would stop all later snapshots. |
| Compare the streams' numbers | A record that was in doubt and was published again stays merged on the board, and waits in every fold. |

**Cost.** An add that follows a writer's removal waits for the fences, and may fold twice. With only three relays up it can wait for a fourth, as the newcomer's sync would.

**What is left.** A snapshot that a writer of 0.8 makes at that moment still carries the records, until the next one.

**Test.** `a_user_who_is_added_as_a_writer_goes_gets_nothing_which_that_writer_deleted`.
