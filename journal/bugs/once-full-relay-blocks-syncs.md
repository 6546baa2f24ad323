# Beside two dead relays, one that had been full blocked syncs

**Found by** a model tester of 230106d0.

**How it showed.** With two relays down, a third was below its reserve for nine seconds. It then copied what it had missed, but no board that was edited in those seconds synced until a fourth relay was back.

**Cause.** A node bears no witness of a topic whose records it has turned away. It ended that only once it had caught up with three other relays.

**Fix.** Two do if no more answer, once the node knows that it holds what it turned away. It knows so if it has caught up with every relay that offered those records, or for one topic if it holds the heads that were offered.

**Wrong guess.** Catching up with any two seemed enough, since a node that was down bears witness at once. An existing test showed three full relays catching up with each other, and calling a board complete without its saved edit.

The other waits for three relays stay. A trim deletes, so it should wait. A note of recent joins lasts longer, and its readers already make do with two peers.

**Tests.** `three_relays_sync_a_board_after_one_of_them_was_full`, `a_once_full_relay_bears_witness_without_the_relay_whose_edit_it_turned_away` and `but_not_while_its_two_peers_lack_that_edit_too`.

**Cost.** One row names the relays that made the offers, once `safeguards` is on.

## After a restart

The heads were at first only in memory, so a node that had restarted still waited for a third peer if one that made an offer was down.

**Fix.** Once `safeguards` is on, a topic's row has them too. That may take 8 MiB of the reserve, which is about 25,000 further offers of boards that it has listed. A board's first offer is charged only for its heads, since it gets a row in any case. After that a row that changes loses its heads, and gets them back as soon as there is room.
Leaving older heads in it would have let the node call a board complete without a later edit that it had turned away.

**What remains.** A node that has spent that share, and restarts before it has room, waits for a third peer as before. A disk with no room cannot remember offers without end, and forgetting them gives a wrong answer.
`so_it_does_if_each_of_those_boards_has_grown_again` shows that, and is expected to fail. `so_it_does_after_a_restart_that_follows_thirty_thousand_offers`, with one offer for each board, failed too while first offers were charged in full.

**Tests.** `so_it_does_after_a_restart` and `a_restarted_relay_remembers_the_last_edit_that_it_turned_away`, in `full_disks.rs`.
