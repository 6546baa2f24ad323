# `group clear` left a postponed edit in the store, and a later add published it

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** A removed member ran `board set` offline and then `group clear`. The value stayed in his files, and appeared on every board when he was added again.

**Cause.** Clearing went over the tables' bytes up to `z`, and postponed edits have the next byte. The command asked only about refused work.

**Fix.** Clearing and the census share one range of bytes. The command fails while [the ledger](../ledger-of-unsafe-work.md) has anything of the group, and a former member's `board discard` also erases postponed edits.

**Test.** `a_former_members_export_has_refused_edits_only_on_request_and_clearing_leaves_no_postponed_one`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`.

**Cost.** None.
