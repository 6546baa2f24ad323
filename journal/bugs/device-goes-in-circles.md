# A device went round the same relays, and never tried the one that could help

Seeds 182017832, 181024018 and 905013369 at 230106d0 showed it, and a model reviewer traced them. Each had a lying relay, and took over a minute to end.

| Cause | Fix | Test |
|---|---|---|
| A sync chose the relay to visit by its count of failures, which the visit reset. | The link remembers when it last visited each relay, and takes the longest ago. | `a_sync_visits_each_relay_whose_head_it_cannot_match` |
| A relay loses its strike when the next is stuck too. The guard against circles knew only circles of two. | The link keeps the set of relays that it has cleared. When it is stuck at one of those again, it avoids the others. | `a_device_that_is_stuck_everywhere_soon_tries_every_relay` |
| A committer went home after 3 s, a moment before its votes came. | After a proposal it stays for 8 s, if some relay has lately failed it. | `a_committer_soon_leaves_a_relay_that_stalls_it_and_stays_where_its_commit_advances` |

Clearing no strikes at all also ends the circle. It was not taken, since one busy moment at all relays would then have every device avoid its home for a minute.

**Cost.** Such a device goes home up to 8 s later.
