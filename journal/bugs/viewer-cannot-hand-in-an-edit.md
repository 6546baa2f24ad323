# A viewer cannot hand in a saved edit that only it has

The guarantees said that no copy is left when both of an edit's signers lose it and its author never returns. A model reviewer noted that a reader may have one, and two scripts tried that. Two lost disks are beyond the tolerated faults.

**How it shows.** A reader that may write publishes the edit again, and members get it. With a viewer they do not.

**Cause.** Relays take a board's records only from its writers, and a writer hands in an edit as its own.

**What a fix needs.** Relays would have to take a signed record from a member that did not write it, and check that its author could write then. A viewer could so bring in a removed writer's late edits, unless it also showed the two receipts, which only the author gets.
That is a new kind of request, and it was not built. The same limit shows [after all five relays are restored](ops-k5-restore-all-five.md).

**Tests.** `a_writer_hands_in_a_saved_edit_that_both_its_signers_have_lost` passes, and `a_viewer_hands_in_a_saved_edit_that_both_its_signers_have_lost` is expected to fail.
