# After a restart, an edit was called saved while no relay in use had what it built on

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Alice typed a word behind a paste that only a dead relay held. Her app restarted while she was uploading that paste at 128 kbit/s. The word was saved 0.3 s later, and a third member's synced board was empty.

**Cause.** The device had published the paste as its own, behind the word, and had dropped the original records. Only memory said that the word waited for that copy.

**Fix.** The gate's row now names the copy. A row from an earlier release waits for the whole outbox. Three more faults of the kind came from reading the code:

- A rebuild dropped the records that an edit waited for. It now publishes them first.
- An update that went on from another device's unsaved ids in the same Yjs client did not count as building on them.
- A marker, or the condensing of a backlog at the quota, waited for the gate, while the gate waited for a copy behind them. A restart used to end that, wrongly. Both now go ahead.

**Test.** `an_edit_waits_for_the_copy_of_its_premise_across_a_restart_or_a_close`, in `crates/sim/tests/edits/unsafe_work/premises.rs`. `restart-forgets-the-awaited-copy` plants the bug. Our first test passed with that bug planted, since it looked for a key that did not depend on the paste. The three faults from reading have no test of their own.

**Cost.** The store has format 6, which release 0.6 does not open.
