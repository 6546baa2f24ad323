# With one editor away, adds fill the group until no edit is saved

A model tester found it at b034537d. It came with [presented snapshots](../presenting-snapshots.md), and 0.6.0 does not have it.

**How it shows.** The quota is 500 kB, the board has 75 kB, and the editor Bob never connects. Ann overwrites a word and adds an editor, who syncs. After eight such rounds her edits exit with 3, and still did after 150 s beside a newcomer's `board watch`. She is told only that the group is over its limit.
That showed in 6 of 6 runs, and not with Bob as a viewer. His return, demotion or removal ends it in about 11 s while a newcomer watches, though five commands of 8 s each did not.
The default quota of 10 GiB takes far more, but by reading, the board's ordinary edits are never trimmed either.

**Cause.** `Shared::checkers` in `crates/relay/src/owner/space/presented.rs` lets only the absent writer confirm. Each superseded presented snapshot keeps its blob in the quota.

**Test.** `shares_beside_an_absent_writer_leave_room_for_edits`, and `newcomers_trim_a_full_group_while_an_earlier_writer_stays_away`.

**Fix.** A presented snapshot that [another replaces](../presenting-snapshots.md#keeping-it-hidden) leaves the quota at once, and the disk after the grace period. In a full group any two writing users could then confirm, which [was taken back](full-group-trims-on-one-users-word.md).

**What stays.** A writer whose colleagues all stay away still fills the quota: `a_writer_whose_colleagues_never_connect_goes_on_saving` is expected to fail.
Relays must then erase on one user's word, store without a bound, or refuse. Taking the records off the quota only moves the bound to the disk, which other groups share.
An admin could be let confirm alone in a full group, since it could demote the others anyway. We did not build that: any editor can fill a group, and one wrong fold would then erase the absent writers' work although nobody had decided so.
