# The simulator took a vote that left late for one by a forgetful node

**How it showed.** Seeds 160043581 and 160071081 failed at c82da240 with "may have forgotten its votes, and signs as incarnation 0 again". In both, shards left a running node and came back.

**Cause.** The check was wrong. A node signs a vote and holds it until its disk has synced. The check judged the vote when it left.

| Seed | Signed | The shards came back | It left |
|---|---|---|---|
| 160043581 | 10,956 ms | 11,376 ms | 11,402 ms |
| 160071081 | 16,674 ms | 17,219 ms | 18,179 ms |

That is safe. The vote is on the disk and names the old incarnation, so it is the same as one that the network has delayed. Any quorum with a peer that has recorded a later life is void.

**Wrong guess.** That the node had missed the map in between, and so did not notice that its shards had been away. It began a new life both times.

**Fix.** The check asks when a vote or promise was signed. One that is signed after a gain still needs a new life. One that is signed before can no longer pay off that debt, which the old check allowed.
`shards_go_away_and_come_back_while_a_vote_waits_for_the_disk` fails the old check, and catches the planted bug `returned-shards-keep-their-life`.

**A second case.** Seed 171009326 failed at 3e3e241a with "which it announced for other shards". A node rebooted and got other shards within one sync. Its two announcements left peer by peer, the older last, and the check took the last for the current one.
It now keeps the shards of each incarnation, and so also refuses one that was never announced. The script is `an_owner_announces_two_lives_after_one_sync_and_votes_in_the_later`.
