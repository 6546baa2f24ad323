# Full relays that had rebooted blocked every revocation

**Found by** a model tester who followed the operators' manual.

**How it showed.** Three relays fell below their reserves, missed an edit, and were rebooted in turn. All five could vote, but `device revoke`, `init`, `device list` and `group add` exited with 3, and the stolen device read on.

**Cause.** After a reboot a node answers no lookup and gives no witness until its repair has ended. A full node pulled nothing that its peers listed, not even a directory, so that lasted until it had room.

**Fix.** A full node works through its peers' lists like any other. It pulls directories, inboxes and intents within each peer's share, and marks the rest as turned away and skips it.
Once it has done so for three relays, it answers for every topic that it has not turned away. With room it asks for the lists again, from the last one that it had copied whole.

Boards alone can also no longer fill the list of topics that were turned away, which would have stopped all lookups after 65,536 boards.

**What lost.** The tester proposed to end the repair there. A wiped node would then have counted as filled for [other nodes' repairs](wiped-node-fills-heir.md) without having the boards.

**Cost.** Directories that a full node has missed count against its peers' shares of the reserve. It lists the skipped topics twice.

**Test.** `three_full_relays_that_have_rebooted_serve_all_but_the_boards_that_they_lack`.
