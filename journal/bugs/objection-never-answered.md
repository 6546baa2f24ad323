# An objection could stay unanswered though a writer was there

A model tester found it by reading the code, and showed it in the simulator.

**How it showed.** The objector got its edit back, and everyone else lost it a day later.

**Cause.** There were two. Relays offered writers the first objection to a round, and writers ignore one by a viewer that has been removed. And relays did not look again when an admin made the later writers viewers, as the manual advises.

**Fix.** An unanswered objection whose author the group no longer knows does not count. Each new epoch prompts a look at a board that is objected to.

**Test.** `a_removed_viewers_objection_does_not_stand_in_for_a_members` and `they_do_if_an_admin_makes_that_writer_a_viewer_meanwhile`, in `crates/sim/tests/edits/trimmed/undoing.rs`.
