# A sync overlooks one witness's head under a trim

**Open.** A script met it when a failover happened to begin a sync 150 ms after a cut had healed.

A liar and relay 0 save an edit at place 3 of the liar's log. Relay 0 is cut off, and the liar tells the others a longer story, which a reader confirms and relays trim.
When relay 0 is back, its witness names place 3 with another hash. The reader keeps no hashes below what is confirmed, so it can neither match nor refute that head, and a relay that merely lags looks the same.
The other four suffice, so the board is synced without the edit, and its status names no claim. The edit arrives once repair has made a branch of it.

The reader's relay could often tell the two apart, since it keeps hashes longer. `a_sync_tells_of_a_returning_relays_edit_whose_place_the_others_have_trimmed` is expected to fail.
