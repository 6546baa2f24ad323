# Deeply nested types crashed every member that deleted them

**Found by** a model tester of 6dba9c2, who was given merging and boards.

**How it showed.** An editor nested 12,000 `Y.Map`s with plain Yjs calls, and an admin unset the outermost. From then on `board show` aborted with a stack overflow,
and Node.js members died of a `RangeError`, at every start.

**Cause.** The core checked each update by itself, and limited only the depth of values. A block names its neighbours or its parent, so its depth and the kind of its parent
follow only from the whole board. Both libraries recurse through types when they delete them.

**Fix.** A gate (`document/gate.rs`) now stands between a board's updates and every document. It keeps each id's depth and sequence, passes a block only after all that it builds on,
and turns content that `nesting.rs` forbids into deleted content. Own edits meet the same rule and are refused. The stored state is untouched, so a board that already holds such
an update opens, and an export still has all of it.

| Option | Why not |
|---|---|
| Limit the depth within one update | Two updates of 400 levels pass, and 75 of them crash. |
| Skip the whole update | Which update passes the limit depends on how updates were grouped, and a snapshot is one update. Its author's later edits would also wait behind the gap. |
| Drop the block with its place | An honest item that was later inserted next to it would go too. Deleted content keeps its place. |
| Apply the rule while merging for storage | Live updates do not go that way, and it would destroy what an export can still rescue. |

**Fuzzing.** `crates/fuzz/tests/update_sequences.rs` builds 40 blocks with any content and any neighbours, shuffles them, and in a quarter of the runs adds other blocks under the same ids.
It broke our first five versions.

| Seed | What `yrs` did | What we had wrong |
|---|---|---|
| 89 | Refused a parent | A document that is filled afresh gets the copy that the merge prefers, and the gate remembered the other. It now starts afresh too. |
| 1246, 2073, 2677 | Two panics and an endless loop | We passed repeats on, and values with a right neighbour under another key. Repeats are now cut out, and such values dropped. |
| 25599 | A length went below zero | Only a discarded copy had split a surrogate pair, so the pair was whole again and no longer watched. |
| 12494 | Used freed memory, in some runs only | We blamed neighbours in two like types, gave sequences names, and it still failed. Shrinking the run showed a block of several living values under one key: `yrs` collects only the deleted ones, and leaves the rest pointing at them. All but the last now come deleted. The names stayed, since such an item is misplaced. |
| 23708, 59188 | A length went below zero | A deletion had split a pair before that pair came, while another copy of the ids made them look present. What counts now is whether they have passed the gate. |

Seeds 0 to 120,000 then passed, with freed memory overwritten (`MALLOC_PERTURB_`), which makes such faults repeat.
We also gave Yjs what a page would get from the first 10,000. It took and emptied all but one, in which the page opened between two copies of the same ids. Some of those mid-way pages are also left with blocks that wait.

**Tests.** `crates/sim/tests/edits/odd_updates.rs`, and the fuzz test.

**Cost.** An open board keeps about 50 bytes for each run of ids in one sequence, and each update is read once more. Types that were nested over 512 deep and used to open are no longer shown.
