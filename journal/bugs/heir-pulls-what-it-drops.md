# An heir pulled the same topics 845 times in 1.2 s

In seed 160017092, at c82da240, the trunks carried 30 times what the devices sent, against a limit of 20. The check was right.

**Cause.** Shards moved to a new node and back. Peers told the heir of the second map before its driver did, so it stopped serving them and dropped every page about them. But its backlog still listed their topics, and it asked its keeper again after each answer.

**Fix.** Topics of shards that the node no longer serves wait in the backlog until it has the map. Dropping them would be wrong: the node would store its place in the peer's feed as if it had copied them, and the shards may come back.

`an_heir_that_peers_tell_of_a_later_map_pulls_nothing_that_it_would_drop` shows it.
