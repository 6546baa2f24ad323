# A saved edit was reported as refused after a restart

A model tester of 6dba9c2 found it while testing the core under load.

**How it showed.** An edit that had exited with 0 was later called refused, and its receipts were dropped.

**Cause.** Only edits have their receipts stored. A proof or a snapshot's notice ahead of them in the outbox came back without any, and nothing behind it counted as saved.

**Fix.** At the start, such records count as signed if an edit behind them is. They are still sent until three relays have signed.

**Test.** `crates/sim/tests/edits/refused_work.rs`: `a_saved_edit_behind_a_proof_is_still_saved_after_a_restart`.

**Cost.** Nothing that we could measure.

Storing their receipts too would not mend existing stores, and withdrawing such a record would delete a row that edits may share.
