# With one editor away, adds fill the group until no edit is saved

**Open.** A model tester found it at b034537d. It came with [presented snapshots](../presenting-snapshots.md), and 0.6.0 does not have it.

**How it shows.** The quota is 500 kB, the board has 75 kB, and the editor Bob never connects. Ann overwrites a word and adds an editor, who syncs. After eight such rounds her edits exit with 3, and still did after 150 s beside a newcomer's `board watch`. She is told only that the group is over its limit.
That showed in 6 of 6 runs, and not with Bob as a viewer. His return, demotion or removal ends it in about 11 s while a newcomer watches, though five commands of 8 s each did not.
The default quota of 10 GiB takes far more, but by reading, the board's ordinary edits are never trimmed either.

**Cause.** `Shared::checkers` in `crates/relay/src/owner/space/presented.rs` lets only the absent writer confirm. Each superseded presented snapshot keeps its blob in the quota.

**Test.** `shares_beside_an_absent_writer_leave_room_for_edits` is expected to fail.

**Fix.** None has been tried. Superseded presented snapshots could stop counting against edits, and the refusal could name the writer who is awaited.
