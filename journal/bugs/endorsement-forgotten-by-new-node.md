# A new node knows nothing of its operator's endorsement

**Found by** a model tester, on the real programs.

**How it showed.** A liar showed two proposals to two pairs of operators. One of the first pair then replaced its node, and both proposals passed, in 2 of 2 runs. Release 0.6.0 has no check at all.

**Cause.** Only the nodes that run at the time [note an endorsement](weak-points-of-the-federations-keys.md), and a node without a note answers that there is no rival.

**Fix.** An endorser signs a *backing*, which cannot make the change pass, and three other relays must note it beside its own nodes. Any relay can then show it. A new node copies the notes of three other relays, and its answer counts only after that.
A copy by `init-node` would have missed spares that were set up earlier, and an exchange among siblings does nothing for a relay with one node.

**Test.** `nor_can_it_once_an_endorser_has_a_new_machine` takes the notes from all five nodes in turn.

**Cost.** Each node calls the other relays' nodes once in its life, and `endorse` calls them once more.
