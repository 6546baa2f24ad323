# A node that is only a gateway never says that the network is full

**How it showed.** By reading the code. In a script with 600 ms of queue between relays, a typist at such a node never got `Congested`, and so did not merge its keystrokes.

**Cause.** A node judged congestion by its trunks to peers, and one without shards has no peers.

**Fix.** An owner tells the gateways that are linked to it, with `Down::Congested`. A gateway without peers passes that on if half of its own relay's owners in use say so or are behind a full trunk.
The message names the busy relays. With a mere flag, devices would take all other relays for ready, and leave in a crowd when every network is full.

**Tests.** `a_node_that_is_only_a_gateway_has_its_typists_hold_back_while_the_network_is_full`, `a_node_that_is_only_a_gateway_says_when_its_own_trunks_are_full_and_no_longer`
