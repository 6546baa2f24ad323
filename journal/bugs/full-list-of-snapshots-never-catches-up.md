# A relay with a full list of snapshots never caught up

**Found by** reading, after an audit with frequent trims in which one node did not catch up within a minute of another relay's move. That run's stores were not kept, so we cannot say that this was its cause.

**How it showed.** In a script, a relay that reaches only two others confirms 64 snapshots of a board. It then misses a trim. From then on it pulls that board for ever, trims no board at all, and `status --wait` fails there and at its peers.

**Cause.** Three waits made a circle. The list has room for 64 confirmed snapshots, and only a trim takes any off. A trim waits until the node has caught up with three relays. Catching up needed a snapshot that the list had no room for.

**Fix.** A snapshot that a peer tells of ousts the newest of those that it replaces. Ousting the oldest would starve trims, since those are due first. Later notices name the same freed attachments again, and the ousted blobs go as orphans.

**Test.** `a_relay_with_a_full_list_of_snapshots_follows_a_trim_that_it_has_missed`. Every simulated run without a liar now also has to end with each node caught up with every peer, which `status --wait` asks for and no check did.
