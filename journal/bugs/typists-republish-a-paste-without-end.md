# Typists uploaded each other's paste again every few seconds

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Two relays were up, and one gave no witness. One paste of 1 MB and a minute of typing by three members made 55 MB.

**Cause.** A device publishes what its edit builds on if witnesses do not show it in 2 s. For the others that copy is a new record which no witness has shown, so they published it in turn.

**Fix.** A board stores which Yjs ids and deletions it has published, and leaves them out of later copies (`document/published.rs`). That is safe because the earlier copy is either ahead of the edit in the outbox, or is the one that the gate waits for. Nothing is published while fewer than two relays can store.
We did not let a record that adds nothing go unheeded, as the tester suggested. Finding that out takes a pass over the board for each record, and a restart would still have published everything again.

**Test.** `typists_who_get_no_witnesses_publish_a_paste_once_each_at_most`, in `crates/sim/tests/edits/unsafe_work/premises.rs`. Its 400 kB made 6.5 MB in 18 s, and now 1.6 MB.

**Cost.** One row for a board that has published anything, of a few bytes for each run of ids. A rebuild forgets it, and a board with rival copies of ids does not use it.
