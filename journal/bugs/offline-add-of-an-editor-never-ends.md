# An add that an editor asked for offline never ended

**Found by** fresh seeds from 560000000, of which over 30 ended with a change still waiting. Seeds 560000251 and 560015222 were traced.

**Cause.** An add waits for its group's share, which does nothing without a session, and a new session did not wake it. An admin's share was woken by chance, when its first board's renewal ended. Other members need no renewal, so theirs had ended offline.
The add was never signed, and so never refused. A sync waited for it.

**Fix.** A new session wakes every group that has a share waiting. It costs nothing.

**Test.** `an_add_that_an_editor_asks_for_before_it_has_connected_is_refused`.

## The other seeds

The sweep had 45 failing seeds, of which 40 pass with this fix. In 560001371 [a newcomer is given deleted text](newcomer-gets-deleted-text-in-a-seed.md). In the other four an add waited for its snapshot.

| Seeds | Cause |
|---|---|
| 560015049, 560015830 | [Two admins presented snapshots in turn](two-sharers-present-in-turn.md), and that filled a third's narrow line. |
| 560010255 | [A lie had made the adder forget a retired log](fold-lacks-a-forgotten-log.md). |
| 560015103 | There is no fault. The adder uploads a snapshot of over 400 kB once, at the full speed of its line of 64 kbit/s, which takes over the minute that a seed allows. |

## Five later seeds

At 780c5142, five of 3,000 fresh seeds had a change with no outcome after 60 s. Each is an add by a device on a narrow line, which was busy with that add's renewal to the end. Nothing is stuck, and nothing is fixed.

| Seeds | What the adder's line carried |
|---|---|
| 910000423, 910001767, 910001783 | One snapshot, once, in chunks of 49 kB every 6.8 s, which is all of a line of 64 kbit/s. Eight or nine chunks had gone. |
| 910001647 | An attachment of 0.9 MB for 29 s, and then 16 chunks of a snapshot, at one every 1.65 s. |
| 910001292 | The boards that it had to read before it could renew them, and its own large edit. |

An add ends when relays hold its renewals, so no scheduling helps the first three. Another writer with a wider line would have to upload the snapshot, or a renewal would have to reuse the chunks that a deletion has not touched.
Giving the seeds the line's time for snapshots, as they have for large edits, would only hide that, and was not done.
