# A synced board lacked a removed writer's saved edit

**Found by** a model tester of 6dba9c2, who was given membership. The guarantees had excused it since a seed failed.

**How it showed.** Two relays saved an edit and went down, and the other three committed its author's removal. One signer came back. For 14 s `board show` then exited with 0 and lacked the edit.

**Cause.** There were three.

1. The edit lay under one fence, and its pledge waited for a review. Signers now [publish it with their fence](core-removed-writers-edit-lost-for-good.md).
2. A pending record held up a sync only until any three witnesses knew of the removal. Its signers need not be among those.
3. "Saved" takes two relays and "synced" took three, so the two sets need not meet even with no removal. A fourth witness was given 700 ms.

**Fix.** A sync waits for four witnesses whenever four relays are in reach and storing. A pending record holds it up until its origin, or four relays, have been heard since the removal, by a witness or a fence.
The origin passed on every receipt that the author saw, so it has a pledge for anything that was saved.

| Option for a pending record | Why not |
|---|---|
| Wait for all five | An edit that races a removal often stays pending for good. One relay down would then stop that board from syncing. |
| Wait for four, always | The same with two down, in the common case that the origin is up and has nothing to show. |
| Wait for four witnesses only for some seconds | A slow signer would cost a right answer, and not time. |

Our first version needed four witnesses whose heads were all matched. `two_witnesses_with_a_head_that_cannot_be_matched_hold_up_no_sync` failed, rightly: such a witness has answered and claims nothing more.

**What is left.** If both signers are missing, nothing tells the reader of the edit. That is so with one of them faulty and the other out of reach, even where others hold a copy made after the removal.
The simulator's check now excuses only that. It used to excuse any raced edit until two of its holders had been heard.

**Tests.** The first three in `crates/sim/tests/edits/synced.rs`.

**Cost.** With one relay down and another silent, lying or being refilled, a sync waits where it used to end. Readers still see edits meanwhile. With two relays slow, a sync asks them too.
