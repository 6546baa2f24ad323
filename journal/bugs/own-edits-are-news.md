# A closed board had news that were the user's own edits

**Found by** a model tester of 0.5.0. A sole user with 5,000 boards got 4,999 `changed` events at each start.

**Cause.** The device compared the relay's heads with its stored cursor, which holds only what witnesses have confirmed. So the last 16 s of every visit were news for ever.
Any longer log was news too: own edits that left after closing, repeats, fences and snapshot notices. So was every check of a snapshot in the background.

| Option | Verdict |
|---|---|
| Store the unconfirmed heads on closing | It mends the reported case, and not a killed device or any of the others. It is kept as a short cut, so that the usual case fetches nothing. |
| Have the hint name the record's kind and author | It does not help after a reconnection, when the device gets only heads. |
| Fetch what is new, and read the headers | Chosen, in `reading/news.rs`. News is another device's edit that the stored board has not merged. |

The finding is stored, so a board with news costs one page of about 1 KiB until it is next opened, and the event comes one round trip later. A board that the device has never read or written costs nothing. What the device cannot look at counts as news: records that are trimmed, or that a witness names and the own relay does not supply.
A witness's head is checked by its hash, or a relay could hide an edit by sending a longer log of records that are no edits.

An edit that only frees a blob, or that publishes again what the app has seen, still counts as news. Only its plaintext tells it from others.
A peek could decrypt it and pass over the first kind. But the same mark tells a device which boards to read before it adds someone, so that could hand a removed attachment to a newcomer. It would take a second mark, which was not built.
`the_removal_of_an_attachment_that_the_board_never_showed_is_no_news` is expected to fail.

**Tests.** `crates/sim/tests/edits/news.rs`.
