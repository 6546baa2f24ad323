# A seeded test of hostile messages, and what it found

The fuzzer changes real messages a little, and the simulator's liar tells plausible lies. Neither found the crashes and freezes that a model tester of 6dba9c2 found by reading.

**Method.** `crates/relay/tests/hostile` plays a user and a relay against four cores on the real storage engine. Each seed keeps to two topics and a few positions, so that its attacks build on each other.
Work is counted as the bytes that a store reads and writes, and as signatures. The thread's processor time catches the rest.

**At 6dba9c2.** Of 32 seeds, 30 fail: 18 for too much work, and 12 for positions that overflow, in two places. Those are panics only in a debug build, and are the way into
[the poisoned log](review-liar-poisons-log.md). An earlier version of the harness also met [the graft's panic](review-liar-graft-panic.md).

**After the fixes.** It found two more, and following up the first found a third.

- A batch with many entries for one topic tried all waiting entries again for each. A turn took 5 s. They are now tried once, and only after growth.
- A trim read a log's hash for each time that a notice named the log (seeds 95 and 138). It now goes by the logs that it holds.
- On a topic with a branch, every append tried all 4,096 waiting entries, at a read each: 241 MB for one small record. Each is now tried when it comes, and when a log reaches it.
  `entries_that_wait_on_a_story_do_not_slow_each_append` shows it.

**Wrong guess.** The profile of the first showed only hashing, which was put down to long appends: the store finds a hash by hashing from the start of one. Appends are now stored in pieces of 64 KiB, which bounds that cost, and the seed took as long as before.

**Consensus.** Every third seed now also sends signed prepares, proposals, promises, votes, assents, reports and certificates, with extreme slots, rounds and repeats. They found nothing.
Reading did: a relay applies the longest run of epochs on offer, and one forgery at its end made it drop the whole run. So a liar could keep a relay from an epoch, and so could any device once `Carry` took several.
The job now falls back on the first. `forgeries_behind_a_real_epoch_do_not_keep_a_relay_from_it`, in `crates/relay/tests/epochs`, shows it.

**The long run.** Seeds 5000 to 5799 pass with those attacks, and 1,500 others passed before they were added. The ten reproductions of the first testers pass on the real programs, with each node held to 2 GiB, or 3 in one case.

**Repair.** Every fourth seed now also reboots a relay and answers its questions about pledges, and asks for notes and Welcomes. A further long run found one more, in seed 20593: a cut that named one log 1,400 times took a read of 60 KB for each.
Cutting each log only once was not enough: in seed 30098 the cut named 1,400 different logs, any of which a branch might have held. A page's cuts now share the limit that other lists of logs have.
`a_cut_that_names_one_log_over_and_over_costs_little` and `a_cut_that_names_countless_logs_beside_a_branch_costs_little` show the two. After that, 1,280 fresh seeds passed.

**What it does not try.** Proposals with valid values, which the consensus model covers, relays of several nodes, and memory as such, which shows only where it comes from the store.

**Cost.** About 40 s in CI.
