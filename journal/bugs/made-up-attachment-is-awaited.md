# A call for a made-up attachment never ends

This bug is open, and needs a new feature.

**Found by** a model that reviewed the rows of "What cannot hold". The row said that a real id looks the same, which is true only of today's ids.

**How it shows.** An app asks for an attachment by an id that no device has made, such as a mistyped one. The call waits until the app gives up.

**Cause.** The edit that names an attachment may arrive long before its chunks, so a download waits for the author. An id is 16 bytes of a hash, and says nothing of who made it.

| Option | Why not |
|---|---|
| An id with its author's signature | Apps store ids, so that is a new format, and old ids would still have to be waited for. |
| A record on the board that announces each attachment | It is a new kind of record. Release 0.4 wrote none, and an app may pass an id on by other means before its board has synced. |

A writer that makes a true id and never uploads it would still be waited for. That part [cannot hold](../../docs/guarantees.md#what-cannot-hold).

**Test.** `an_id_that_nobody_has_made_is_no_attachment` in `crates/sim/tests/edits/swapped_blobs.rs` is expected to fail.

**Why no fix reaches today's groups.** Any 32 bytes may be the id of an attachment on a member's device that is offline. Relays and the asking device hold the same in both cases, so a call that ends would deny some true attachments.
A check digit would catch mistyped ids, and needs no new format if the author tries salts until the hash has it. But it could be enforced only in a group that no earlier release has ever written to, which a roster does not record. That is not built.
