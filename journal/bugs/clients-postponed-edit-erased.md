# A postponed edit was in no export, and was erased when refused

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A `board set` from before the device had joined was missing from `board export`, and gone for good once the user turned out to be a viewer.

**Cause.** The export never read the postponed requests, and a refusal dropped them.

**Fix.** The export lays them over the map. A refused one becomes a refused edit in the core, before its request is dropped.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_postponed_edit_is_exported_while_it_waits_and_after_it_is_refused`.

**Cost.** Nothing that we could measure.
