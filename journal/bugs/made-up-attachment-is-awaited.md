# A call for a made-up attachment never ended

**Found by** a model that reviewed the rows of "What cannot hold". The row said that a real id looks the same, which is true only of today's ids.

**How it shows.** An app asks for an attachment by an id that no device has made, such as a mistyped one. The call waits until the app gives up.

**Cause.** The edit that names an attachment may arrive long before its chunks, so a download waits for the author. An id is 16 bytes of a hash, and says nothing of who made it.

| Option | Why not |
|---|---|
| An id with its author's signature | Apps store ids, so that is a new format, and old ids would still have to be waited for. |
| A record on the board that announces each attachment | It is a new kind of record. Release 0.4 wrote none, and an app may pass an id on by other means before its board has synced. |
| A check digit | It could be enforced only in a group that no earlier release has written to, which a roster does not record. |
| Failing whenever relays lack it for a while | A true attachment can wait long behind another, or for room, and the manual of 0.6 says that the call waits. |

**Fix.** We first thought that no fix was possible, since any id may be on a device that is offline. But "not yet" needs no proof of "never", and 0.6 already notes each attachment on its board, for versions.
After 30 s without a chunk the device asks witnesses. The call fails with `unavailable` if they sign that they lack it, and the synced board has no note of it and nowhere holds its id, as digits or bytes. The download ends a second later, and the next call starts afresh.

An id that the board names is still waited for, even a wrong one. That part [cannot hold](../../docs/guarantees.md#what-cannot-hold). So is any id while the board is closed or not synced.

**Tests.** `an_id_that_nobody_has_made_is_no_attachment` and the three after it, in `crates/sim/tests/edits/swapped_blobs.rs`.

**Cost.** One round of witnesses and at most one search of the board, for an attachment that is 30 s late. An app that gets an id by another way, from an author who is offline, must now try again.
`an_attachment_of_an_offline_author_is_waited_for_although_the_board_does_not_name_it` shows that, and is expected to fail.
