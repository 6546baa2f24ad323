# A call for a made-up attachment never ended

**Found by** a model that reviewed the rows of "What cannot hold". The row said that a real id looks the same, which is true only of today's ids.

**How it shows.** An app asks for an attachment by an id that no device has made, such as a mistyped one. The call waits until the app gives up.

**Cause.** The edit that names an attachment may arrive long before its chunks, so a download waits for the author. An id is 16 bytes of a hash, and says nothing of who made it.

| Option | Why not |
|---|---|
| An id with its author's signature | Apps store ids, so that is a new format, and old ids would still have to be waited for. |
| A record on the board that announces each attachment | It is a new kind of record. Release 0.4 wrote none, and an app may pass an id on by other means before its board has synced. |
| Failing whenever relays lack it for a while | A true attachment can wait long behind another, or for room, and the manual of 0.6 says that the call waits. |
| Failing after 30 s if witnesses lack it and the synced board has no word of it | We built that (511e65e9) and undid it. It failed the true id of an offline author that had been passed outside the board, for which 0.6 waits. |

**Fix.** Only the id itself can tell the two apart, so it now has a check. The author tries salts until the id leaves 1 when divided by 1,021. Ids keep their form, and every release reads them.
The roster notes whether the group was founded under rules version 5, which no earlier release can write to. There, an id that fails the check is looked for like a snapshot, and is not waited for. If relays have it all the same, it is read.

**What cannot be told.** In an older group, any 32 bytes may be the id of an attachment that a device of 0.6 has added offline. Relays and the reader hold the same in both cases, so a call that ends would deny some true attachments.
The same goes for one random id in 1,021, and for a writer that makes a true id and never uploads it. Ids of 32 digits are waited for as before.

**Tests.** `an_id_that_nobody_has_made_is_no_attachment` and the two after it, in `crates/sim/tests/edits/swapped_blobs.rs`. `an_attachment_whose_author_is_away_is_waited_for_without_a_fuss` is again as in 0.6.

**Cost.** About 1,000 small hashes for each attachment, and one byte in a roster.
