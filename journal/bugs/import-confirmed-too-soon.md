# `board import` exited with 0 before all of it was saved

**Found by** a model tester who followed the manual, on the real programs.

**How it showed.** With one relay in reach, an import exited with 3. The same file from a second home exited with 0, and the content went with that relay's disk.
With two relays, `--keep-history` exited with 0 and saved no history. A later `sync` did not either.

**Cause.** The command waited only for its own edit. The second home had merged the first one's unsaved record, and so made none. A history begins only on a synced board that is open, and until then it is a stored wish.

**Fix.** In both cases the command waits for a sync, and then imports again, since the sync may drop what relays have lost. `sync` opens each board that has such a wish.

**Tests.** `an_import_that_finds_only_anothers_unsaved_edit_is_not_confirmed` and `an_import_whose_history_waits_is_not_confirmed_and_a_sync_finishes_it`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.

**Cost.** With only two relays in reach, those two kinds of import exit with 3, even if the content is saved.
