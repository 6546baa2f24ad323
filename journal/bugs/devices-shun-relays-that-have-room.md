# A device stayed at a full relay, although two others had room again

**Found by** a model tester of 230106d0.

**How it showed.** Two relays were down, two had been full, and the fifth was full now. A device at the fifth saved nothing.

**Cause.** A node said that it could not store until it had caught up with what it had turned away. Devices ranked it with the relay that was really full, so a move was no gain.

**Fix.** It says that it can store as soon as it has room. Until it has caught up it is only busy.

**Test.** `a_writer_leaves_a_full_relay_for_two_that_have_room_and_have_yet_to_catch_up`.

**Cost.** A sync now counts on such a node as a witness, so it may wait for the node to catch up.
