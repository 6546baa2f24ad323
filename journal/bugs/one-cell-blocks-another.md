# One cell's outage blocked groups in another

**Found by** a model tester of 0.8, on the real programs, in three ways. Each relay had two nodes.

| How it showed | Cause | Fix |
|---|---|---|
| An add never ended, and blocked its group, although both cells had a majority. | An assent needed three relays that each ran both the group's owner and the directory's. | The group's owner asks other relays' directories itself. It waits 0.5 s first, or 2 s for a relay that is in touch, since that takes a trunk to another cell. |
| A member's revocation, whose directory had no majority, stopped every change in a healthy group. | A revocation passes without a lookup, so it was in every commit, and relays could clear none. | After 1 s the committer looks it up after all. If that is overdue and another intent waits, it takes a new ballot without it. |
| Taking back a waiting add stopped the admin's edits. | The removal waited behind the add's lookup, and edits behind the removal. | The removal refuses an add whose lookup is overdue. |

**Not chosen.** Relays could tell the committer of a doubt whenever a check is late. But under load every check is, and each doubt costs a ballot, so nothing might commit. Refusing every unsigned add that a removal follows would change the outcome of two calls that both succeed today.

A stalled revocation passes again every 20 s, because relays can check a directory that is too large to look up. While it waits alone, its committer takes no ballot, since relays space out fruitless ballots by up to 8 s.

**Cost.** Nodes now answer checks from other relays, which 0.8 ignores. Another change can wait about 2 s for each committer that has yet to find the stall.

**Tests.** `an_add_commits_on_the_word_of_any_three_of_the_directorys_owners`, `a_revocation_that_waits_for_another_cell_holds_up_no_other_change` and `taking_back_an_add_that_waits_for_another_cell_stops_no_edit`.
