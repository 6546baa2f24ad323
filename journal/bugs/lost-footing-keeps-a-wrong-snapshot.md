# A device that loses a board's footing keeps a wrong snapshot

**Found by** a model tester who read commit fbae8f43, and ran nothing. It is open, and has no script yet.

That commit leaves three tables out of `a_changed_key_of_a_row_that_cannot_be_had_again_stops_the_device`. The test still covers every table that it did at 9551f289. But only two of the three can be had again.

| Table | If its row is damaged or missing |
|---|---|
| `Residue` | `Residue::load` assumes that a stored board has deletions, so a share still renews. The device forgets that they are its own, so the timed renewal comes later, and only with the board open. |
| `Retired` | A damaged row has the board fetched again. A missing one is not noticed, and the retired logs count as unread, which should cost only reading. |
| `Footing` | It becomes the default, and the stored board stays. |

**Cause.** The system is wrong. `Content::load` reads the footing after it has checked for damaged rows, and neither the extent nor the census covers it. With `records` at 0, neither a new round nor the device's own objection makes the board void.
So a device that has merged a wrong snapshot keeps what that has put in or deleted, while others read the board afresh. A pending `is_void` or `is_objecting` is lost too.

**Where the fix belongs.** Taking `Table::Footing` out of `REPLACEABLE` makes its loss stop the device, and the test should then cover it. To carry on instead, the extent must say that the row exists, and its loss must have the board fetched again. That would still forget an objection.

**A second review.** Commit 62f503c5 makes the removal check judge a gateway as at 9551f289, unless the owner that served lies. That [excuse](check-blames-a-gateway.md) stays, in the check of a removed device's board too. A stand-in that the check remembers after a `Restart` now excuses a node only if it lies.
