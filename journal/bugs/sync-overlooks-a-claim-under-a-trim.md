# A sync overlooks one witness's head under a trim

A script met it when a failover happened to begin a sync 150 ms after a cut had healed.

A liar and relay 0 save an edit at place 3 of the liar's log. Relay 0 is cut off, and the liar tells the others a longer story, which a reader confirms and relays trim.
When relay 0 is back, its witness names place 3 with another hash. The reader keeps no hashes below what is confirmed, so it can neither match nor refute that head, and a relay that merely lags looks the same.
The reader let such a head pass by its log's name. So the board was synced without the edit, and its status named no claim.

**Fix.** A board's sync takes no head by name. One that it cannot match is a claim like any other. Routine checks of a synced board still go by name, since they promise nothing about a single relay's records.

That alone would cost every sync 2.5 s and a false claim while a relay is catching up, and two such relays would stop it. So the device has its own relay send them its heads, which starts an urgent pull, and asks again after 250 ms, with doubling waits.
A relay that lags is then matched. One with another story finds the fork in that pull. No message is added unless a witness is behind what the device had confirmed in an earlier round.

| Option | Verdict |
|---|---|
| The own relay says whether the head lies in its log. | Rejected. It may be the liar, and it may have erased that part. |
| Two other witnesses say so. | Not built. It takes a second round too, and fails after an erasure. |
| The device keeps all hashes. | Rejected. They grow with the board, and a reader of a snapshot never had them. |
| Every relay answers a witness that is behind with its own heads. | Rejected. On a busy board nearly every witness is behind by a batch. |
| The device asks for that, only when it must. | **Kept.** |

The first version waited with `patience`, which added 0.7 s, and prompted a second lagging relay only at the next repeat. A sync beside two lagging relays then took over 2 s.

**Tests.** `a_sync_tells_of_a_returning_relays_edit_whose_place_the_others_have_trimmed` and `a_relay_that_only_lags_there_is_caught_up_by_the_sync_and_makes_no_claim`.
