# A device that loses a board's footing keeps a wrong snapshot

**Found by** a model tester who read commit fbae8f43, and ran nothing.

That commit leaves three tables out of `a_changed_key_of_a_row_that_cannot_be_had_again_stops_the_device`. The test still covers every table that it did at 9551f289. But only two of the three can be had again.

| Table | If its row is damaged or missing |
|---|---|
| `Residue` | `Residue::load` assumes that a stored board has deletions, so a share still renews. The device forgets that they are its own, so the timed renewal comes later, and only with the board open. |
| `Retired` | A damaged row has the board fetched again. A missing one is not noticed, and the retired logs count as unread, which should cost only reading. |
| `Footing` | It becomes the default, and the stored board stays. |

**Cause.** The system is wrong. `Content::load` reads the footing after it has checked for damaged rows, and neither the extent nor the census covers it. With `records` at 0, neither a new round nor the device's own objection makes the board void.
So a device that has merged a wrong snapshot keeps what that has put in or deleted, while others read the board afresh. A pending `is_void` or `is_objecting` is lost too.

**Fix.** The census now covers `Table::Footing`, so its loss or damage stops the device, as for any row that cannot be had again. Fetching the board again instead would forget an objection, and could replace the only good copy with the wrong snapshot.
`a_store_that_no_longer_says_which_snapshots_its_board_rests_on_is_reported_as_damaged` shows it.

**A second review.** Commit 62f503c5 makes the removal check judge a gateway as at 9551f289, unless the owner that served lies. That [excuse](check-blames-a-gateway.md) stays, in the check of a removed device's board too. A stand-in that the check remembers after a `Restart` now excuses a node only if it lies.
