# A made-up graft kept a saved edit at one relay

**Found by** a change of timing, which made a test of [made-up grafts](made-up-graft-hides-a-saved-edit.md) fail. Without that change the test failed for 7 of 24 other seeds.

**How it showed.** A liar saved an edit with one honest relay, and gave the others an empty graft at that story's head. A reader that stayed with the others never got the edit. In the test's own seed it happened to change relay.

**Cause.** Repair asked only whether some log passes through a peer's head. The graft did, so nobody pulled the records under it.

**Fix.** A head that only rootless grafts hold is pulled again. If the peer has more of the story's start, that becomes a branch of its own. If not, the node remembers it while the board is in memory, and does not ask that peer again.
Each new copy begins earlier than the last, so they come to an end.

**Tests.** `such_an_edit_arrives_in_every_run`, and `relays_copy_the_edit_under_a_made_up_graft_and_then_come_to_rest`, in which the honest signer may have trimmed too.

**Cost.** A board with a rootless graft costs one more pull from each peer whenever it comes into use.

The simulator's check of syncs changed with it. In one script the liar was the first to pull the story, and the check then allowed no sync with a claim. A liar can deny its copy, so that one no longer counts.
