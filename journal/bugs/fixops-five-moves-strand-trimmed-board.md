# Five moves at once stranded a trimmed board

**Found by** a model tester who tried to break the handover of shards.

**How it showed.** A board had been trimmed by release 0.4, or during the move, and a signer of its snapshot had since been removed. After five moves at once it could not be read, and no move ended.

**Cause.** Such a snapshot needs two endorsements or two relays' word. Release 0.4 stored no endorsements, and a keeper that trimmed dropped its peers' answers. Each heir had only its keeper's word, so it could not begin the logs at their bases.

**Fix.** The word of a node's own keeper is enough, as it already was for checkpoints and new logs. The heir then trims by the snapshot itself, and so gathers endorsements. A keeper no longer trims: it catches up with nobody for those shards, so it might not have had the snapshot's blob.

**The same with dropped epochs.** Another model tester found that five moves never ended if a group had dropped over 64 epochs. The heir took its keeper's checkpoint, and asked only the other relays for the chapters before it. It now asks the keeper too.

**Tests.** `five_heirs_take_over_a_trimmed_board_whose_signers_have_left`, `five_heirs_get_the_chapters_of_an_old_group_from_their_keepers`, and the moving seeds.
