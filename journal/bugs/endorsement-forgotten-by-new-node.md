# A new node knows nothing of its operator's endorsement

**Open. Found by** a model tester, on the real programs.

**How it showed.** A liar showed two proposals to two pairs of operators. One of the first pair then replaced its node, and both proposals passed, in 2 of 2 runs. Release 0.6.0 has no check at all.

**Cause.** Only the nodes that run at the time [note an endorsement](weak-points-of-the-federations-keys.md), and a node without a note answers that there is no rival.

**Not fixed,** for lack of time. A copy by `init-node` would miss spares that were set up earlier. Nodes would have to exchange their notes, and answer nobody until they have. Neither was built.

**Test.** `nor_can_it_once_an_endorser_has_a_new_machine` is expected to fail.
