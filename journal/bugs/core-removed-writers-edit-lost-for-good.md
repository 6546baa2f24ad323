# A removed writer's saved edit stopped counting after two disks were lost in turn

**Found by** a model tester of 6dba9c2, whose part was the core under faults.

**How it showed.** Every relay held the edit's record, and no member ever showed it. One relay was faulty at a time, and `operator status --wait` passed between the two losses. The tester found two routes.

1. Two relays saved the edit and missed its author's removal. One came back empty. The other came back, raised its fence, and lost its disk within 14 s.
2. Three relays held the edit, and the other two were full. Two holders missed the removal, and lost their disks one after the other, with any time between.

**Cause.** The edit counts under two fences or by a [pledge](../pledges.md). A fence says what a relay held before it knew of the removal, so a refilled relay cannot raise one. Repair copies records, and neither that knowledge nor unpublished pledges.
In the first route the pledge waited for a review. In the second it had been dropped, because three holders were thought to be enough. They are enough for one lost disk, and not for one after another.

**Fix.**

- A signer publishes its pledges in the same write as its fence, and at its next tick for a receipt that comes later. From then on they are ordinary records.
- Pledges stay until four relays hold the batch. A relay is refilled by three others, of which two are then holders. They learn the removal and raise their fences before the next disk may go.

**The option that lost.** A refilled relay could second any fence that it finds, in place of the one that it can no longer raise. But a liar's late fence would then count after any later refill or move of the shard. Requiring that the relay's own fence
is absent does not help once a trim has dropped the fences, since the liar can replay the others'.

**Five disks in turn.** That fix left one route. A relay that was refilled before the removal held the edit again, but had no pledge. If two relays stayed full while all three holders were refilled, and two of those then missed the removal and lost their disks again, one fence was left.

A node that may have lost data now copies its peers' pledges after their records, as an heir does its keeper's (`pledges/copying.rs`), and `status --wait` waits for that. It keeps each pair of a batch and a receipt once, or every reboot in an outage would multiply them.
It checks their signatures only when it publishes them. `an_edit_at_three_relays_counts_though_five_disks_are_lost_in_turn` shows the route, which on the real programs lost 20 edits of 20 before the fix and none after it. These options lost:

| Option | Where it stops |
|---|---|
| Publish every pledge that is overdue | With two relays down that is a second record for each edit, just when room is short, and devices keep each proved digest for good. |
| Publish them when a peer is being refilled | A peer that has merely rebooted looks the same, so each restart in such a spell would publish hours of them. |
| Then publish one fence for each such board instead, ahead of any removal | It needs a new kind of record, since readers take a fence as word that its relay knows of the removal. It also fails for an edit at only two relays, where the first to be refilled has no pledge left to prompt its fence. |

**Cost.** Nothing with four or five relays at work. With two relays down or full, the rows of about 100 bytes for each edit stay until a fourth returns, where that used to take three down. Each removal reads the pledge rows of the last half second. A reboot in such a spell reads each peer's rows, 512 batches to a round trip.

**Tests.** `a_saved_edit_counts_though_its_signers_lose_their_disks_in_turn` and `an_edit_at_three_relays_counts_though_two_miss_the_removal_and_lose_their_disks_in_turn`, in `crates/sim/tests/edits/evidence.rs`.

Two older scripts relied on no pledge being published in time: `a_removed_author_proves_a_saved_edit_that_only_one_relay_fences` and `an_edit_that_a_snapshot_counts_is_not_taken_back`. Each now takes the pledge out of play first, and asserts what it did before.
