# A former member's export had refused edits that were not asked for

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** After a removal, `board export --yjs` gave a refused value in place of the saved one.

**Cause.** A former member cannot read the board afresh, so its copy keeps its refused edits. The command left them out only of a synced board.

**Fix.** The device takes them out of the export as a rebuild would, and the command heeds `--with-refused` alone.

**Test.** `a_former_members_export_has_refused_edits_only_on_request_and_clearing_leaves_no_postponed_one`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`.

**Cost.** None.
