# Gateways tried stand-ins one by one

**Found by** a model tester, as a lead: editors stalled for 6.5 s with a board's owner down at four relays of two nodes each.

**How it showed.** In the simulator, with two nodes a relay, editors waited 4.6 s when the owner was killed at two relays, 6.4 s at three, and 7.2 to 9.6 s at four.

**Cause.** The devices went to their relays' other nodes, whose own peers were all up. Each gateway waited 1.5 s for its owner, guessed that the nearest other relay's was up, and waited as long for that one.

**Fix.** A gateway probes all five owners once the one in use has missed three heartbeats. An owner that has not answered now always ranks below one that has, which removes a special case.
The same runs take 2.4 to 2.8 s with two or three owners killed, and 2.2 to 3.2 s with four. If three or four are paused instead, the wait can still be 4.6 s, because the devices must first give up on them too.

**Cost.** While its owner is down, a gateway keeps links to four others and not one. Each carries five small frames a second.

**Test.** `when_a_boards_owner_is_down_at_several_relays_whose_other_nodes_are_up`.
