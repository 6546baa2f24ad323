# A full relay forgot on a restart what it had turned away

**Found by** a model tester of 6dba9c2, who was given stored data.

**How it showed.** Three full relays turned an edit away and were restarted. They then called themselves repaired and the board complete, and `board show` exited with 0 without the edit.

**Cause.** The list of such topics was only in memory. A full node also never compared what its peers list with what it holds, so it did not find the gap again, nor one from while it was down.

**Fix.** Each such topic has a row until the node has caught up, and a full node counts a listed topic that it lacks as turned away. The second alone would not do: after a restart the peers that have the edit may be down.

**Tests.** The two `full_relays_…` scripts in `crates/sim/tests/edits/synced.rs`.

**Cost.** At most 65,536 rows of about 100 bytes come out of the reserve.
