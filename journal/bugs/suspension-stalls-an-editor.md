# A suspension stalled an editor without a majority

**Found by** the model-run audit's rig, in every fault that leaves two relays. An [earlier fix](late-relay-serves-a-removed-device.md) caused it.

**How it showed.** An editor whose removal had been asked for saw no edits for 8 s, although the removal could not commit and edits must go on.

**Cause.** A committer that still held its promises sent a proposal, and the two relays suspended the editor for the full time.

**Fix.** A suspension pauses while fewer than three voters are in touch, and starts afresh when they are back. A relay without a majority is the cut-off case in any event.

**Test.** `when_an_editors_removal_is_asked_without_a_majority`, in `crates/sim/tests/edits/stalls.rs`.
