# A node that returned dated old edits at its return

**Found by** a model tester of 230106d0.

**How it showed.** An edit was listed 151 s late, and devices kept that date.

**Cause.** Records have no date, and a node dated whatever it stored by its own clock.

**Fix.** A node that takes edits from a peer with which it was not level in the last 30 s leaves the board's date alone, and asks its peers and keepers for theirs. It takes the latest, but none in the future. The date could not go into the page, since a list's items cannot gain fields between releases.

**Test.** `a_relay_that_returns_dates_the_edits_that_it_missed_as_its_peers_do`.

**Cost.** A question to each peer for each late page. If no answer comes, as from release 0.6, the board keeps its earlier date at that relay.
