# A viewer could not hand in a saved edit that only it had

The guarantees said that no copy is left when both of an edit's signers lose it and its author never returns. A model reviewer noted that a reader may have one, and two scripts tried that. Two lost disks are beyond the tolerated faults.

**How it showed.** A reader that may write handed the edit in, and members got it. A viewer rebuilt its board without it after 20 s.

**Cause.** Relays took a board's records only from its writers.

**Fix.** A relay takes an edit from a viewer if its author could still send it itself, and its signature is good. So no removed writer's late edit comes in this way, and no new request was needed, as we had first thought.

| Risk | Answer |
|---|---|
| A viewer sends old edits again to fill the group's quota, or makes relays check signatures. | Each user may hand in 2 MiB a month to a group at a node, and a record counts as at least 512 bytes. |
| Thousands of viewers hand in the same records after a failover. | A viewer waits 4 to 6 s, by when its relay has nearly always copied them. The relay stores a repeat of a recent record once. |
| The record of a large edit comes without its content, and holds up its stream. | A viewer stops before it. |

**Still open.** A large edit is sealed by whoever uploads it, and relays cannot tell a viewer's honest upload from any other. A viewer also has no signed record of what a majority once held, as [after all five relays are restored](ops-k5-restore-all-five.md).

**Tests.** `a_viewer_hands_in_a_saved_edit_that_both_its_signers_have_lost` and `a_viewer_can_hand_in_only_so_much_and_only_what_a_writer_has_signed`. `a_viewer_hands_in_a_large_edit_too` is expected to fail.
