# A node that had stopped counted as up

**Fixed.** A node closed its trunks on SIGTERM, and only the driver at the other end noticed. Peers waited 1.2 s for its heartbeats, and gateways 1.5 s for their link, so each step of a rolling upgrade was a short outage.
`scripts/mixed-releases` showed it once its nodes stayed down for 2 s: nearly every command in the first second took 0.75 s, and some took 2.1 s. In the simulator, a viewer whose gateway had lost its owner saw no edit for over half a second.

The driver now tells the core, which treats the node as it would after those timeouts. A node that only starts over gives another reason, since it is back before a stand-in could answer. What a removal waits for still goes by when a peer was last heard.

An answer to an earlier heartbeat does not take the notice back. At first it did, which a model tester found by playing the test with a group that was founded in the other way.
`a_pong_that_comes_after_the_farewell_does_not_bring_a_node_back` stops the node just after a pong, whatever the timing.

Test: `at_once_when_their_owner_says_that_it_is_stopping`. Seeds stop nodes in this way too.
On a loaded machine, the slowest `board set` of the script took 2.1 s in a run before the fix, and 1.2 and 2.1 s in two runs after it. Single commands had [a further cause of waiting](sync-waits-for-an-owner-that-is-down.md).
The script limits only the stalls of connected editors, which were 0.4 s at most.
