# `board restore` and `board unset` exited with 0 for an edit that no running relay had

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob had read Alice's unsaved restore, or deletion, at a lone relay. With the other four up, the same command of his found nothing to do and exited with 0. A third member had the old value.

**Cause.** The same as [for an import](import-exits-0-for-unsaved-content.md).

**Fix.** Both go through `Device::apply_difference`, as do the package's restores and postponed edits that turn out to be needless.

**Test.** The import's test covers the shared call, and the table in `crates/sim/tests/edits/unsafe_work/table.rs` covers a call that finds its work done.

**Cost.** As for an import.
