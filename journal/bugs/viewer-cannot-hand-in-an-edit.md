# A viewer could not hand in a saved edit that only it had

The guarantees said that no copy is left when both of an edit's signers lose it and its author never returns. A model reviewer noted that a reader may have one, and two scripts tried that. Two lost disks are beyond the tolerated faults.

**How it showed.** A reader that may write handed the edit in, and members got it. A viewer rebuilt its board without it after 20 s.

**Cause.** Relays took a board's records only from its writers.

**Fix.** A relay takes an edit from a viewer if its author could still send it itself, and its signature is good. So no removed writer's late edit comes in this way, and no new request was needed, as we had first thought.

| Risk | Answer |
|---|---|
| A viewer sends old edits again to fill the group's quota, or makes relays check signatures. | Each user may hand in 2 MiB a month to a group at a node, and a record counts as at least 512 bytes. |
| Thousands of viewers hand in the same records after a failover. | A viewer waits 4 to 6 s, by when its relay has nearly always copied them. The relay stores a repeat of a recent record once. |
| The record of a large edit comes without its content, and holds up its stream. | A viewer stops before it until the content is saved. |

**Large edits** stayed open at first: a blob is sealed by whoever uploads it, and relays cannot tell a viewer's honest upload from any other.

| Option | Verdict |
|---|---|
| Let viewers seal chunks, since a blob's id binds its content | Relays cannot check that, so any viewer could fill the group's quota. |
| Keep the downloaded records | It doubles what each reader writes for a large edit. |
| Keep each chunk's header, path, nonce, tag and signature, and seal the stored data again | Chosen, in `signed_chunks.rs`. The result is the sender's record, byte for byte, so relays and readers need no new rule of trust. It takes about 300 bytes a chunk, until a majority holds the blob. |

A blob may be far larger than the allowance, so its chunks are free until the relay holds as many as their sender has signed for. The viewer does not give the edit up while that upload advances.

A viewer still has no signed record of what a majority once held, as [after all five relays are restored](ops-k5-restore-all-five.md).

**Tests.** `a_viewer_hands_in_a_saved_edit_that_both_its_signers_have_lost`, `a_viewer_hands_in_a_large_edit_too` and `a_viewer_can_hand_in_only_so_much_and_only_what_a_writer_has_signed`.
