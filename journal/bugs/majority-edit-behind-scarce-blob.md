# A synced board lacked an edit behind a blob that two missing relays held

**Found by** a model tester, on the real programs with slow repair. It came from the [fix for large edits](large-edit-outruns-its-blob.md).

**How it showed.** Two relays saved 20 MB, and another member overwrote that value. All five stored the small edit. The two then stopped, while the others were still copying the blob, and `board show` exited with 0 without either edit.

**Cause.** A relay signs for a record only if it has the board's earlier records, so whatever a small edit builds on comes with it. Blobs are copied apart.
A sync passed over a blob that three relays lacked, and with it every edit that waited for that blob.

**Fix.** Unless all five relays have denied the blob, the board is not synced while an update lacks a dependency, or a later record of that author waits. Five that deny it show that it cannot be had.
We first took four for proof that it was never saved. A model tester then wiped one of its two signers while the other was down, and got the wrong answer again.
A blob that hides nothing still holds up no sync. The simulator's check excused an author's later edits in this case, and no longer does.

| Other option | Why not |
|---|---|
| A writer waits until three relays have the blob | Its edit must be saved with two, and repair then carries it ahead of the blob. |
| Relays copy a board's records only after its blobs | A large upload would keep every later edit at two relays. |
| Wait for any blob that three lack | Every sync would stop for an edit that no majority has. That was the first bug. |

**Cost.** In that state `board show` exits with 3 until a relay with the blob is back. Edits are still saved, and `board set` first waits for half its timeout.
A writer with changed code can leave a board in that state, by naming a blob that it never uploads and writing on. That board then syncs only while all five relays answer.

**Test.** `a_sync_waits_for_a_blob_that_hides_an_edit_which_a_majority_holds` in `crates/sim/tests/edits/synced.rs`.
