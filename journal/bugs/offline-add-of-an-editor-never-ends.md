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

At 780c5142, five of 3,000 fresh seeds had a change with no outcome after 60 s. Each is an add by a device on a narrow line.

In 910000423, 910001647, 910001767 and 910001783 the line carried a large blob to the end. We first took that for the add's snapshot, and so for the limit above. But in one it was in another group, and in another it was older than the add.
**The add's small snapshot was waiting behind an attachment.** All blobs share one window, which an attachment refills as each of its chunks is saved. Other uploads were woken only when it ended: in 910001647 a snapshot of 1.4 kB left in the very turn in which 0.9 MB had been saved.

**Fix.** A snapshot may always have one chunk on its way, and the line lets a small message overtake large ones. Stopping attachments for a snapshot would be quicker for a large one, but a snapshot that relays put off would then hold them up.
Those four seeds then passed. The test is `the_snapshot_for_an_add_does_not_wait_for_an_attachment`.

In 910001292 the adder took in 600 kB at 64 kbit/s and sent a large edit, and was still reading a board that it had to renew. That is not fixed.
