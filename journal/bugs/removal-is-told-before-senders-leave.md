# Apps were told of a removal before senders could leave a relay that was cut off

**Found by** a script for two [recorded runs](../checks-after-the-last-fixes-of-0.6.md), in which a removed device read edits from up to 5.3 s after others were told. The records are gone, so nothing shows what their senders could reach.

**How it showed.** One relay lost its trunks up to a second before a removal. The sender and the removed device were both there, and the sender could reach the other four.
The removed device read the sender's edits for 0.35 to 0.4 s after the remover had its outcome. With two relays cut off, or a cut that was 1.5 s old, it read none.

**Cause.** Both sides notice a cut after the same 1.2 s. The large side then told apps at once, while the sender had only begun to look for another relay.

**Fix.** The word to apps waits for a relay until it has been silent for twice that time, and for 2 s at most, as before.

| Other option | Why not |
|---|---|
| A sender stops while it looks for a relay with a majority | If three relays are really down, every editor would stall until all its dials had failed. |
| The commit waits too | Every member would keep the old key for longer. |

**What remains.** A sender that reaches only the small side, or needs over 1.2 s to reach the other, has heard nothing and must go on. That is [the case that cannot hold](../../docs/guarantees.md#removals-and-revocations).

**Test.** `a_sender_that_can_reach_the_large_side_gives_the_removed_device_nothing`. `nor_does_a_sender_that_reaches_only_the_small_side` is expected to fail.

**Cost.** Within 2.4 s of a node's crash, the outcome of a removal comes up to 1.2 s later. Edits do not wait.
