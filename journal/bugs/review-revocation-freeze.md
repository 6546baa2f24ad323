# A request of revocations froze a relay

A model tester of 6dba9c2 found it while reviewing the relay. The same tester suspected that one large directory can exhaust every relay's memory.

**How it showed.** With 3,000 revocations in a directory, 3,000 more cost 27 million signature checks on the main thread.

**Cause.** Each revocation was judged by a fresh fold of the whole directory. Every fold began by copying the whole topic, which may have 13 GB.

**Fix.** A submission that needs the directory waits for one lookup, which is a job. The order of a directory's records does not matter, so nothing waits behind it.
A lookup reads 4 MiB at a time, up to where the logs ended when it began, and keeps only the records that count. Six such long lookups may run at once.

A thief can make those records pass the limit of 32 MiB. Leaving some out could hide a revocation, so there is no answer then. But the lookup first starts again and skips all that the recovery key has made void, so that key always frees the directory.

**Options.** A cached fold would be stale for as long as a thief kept writing. A limit on the topic's bytes would stop honest users for good, since the topic is never trimmed, and would not help a store that already has a large one.

**Test.** In `crates/relay/tests/hostile`: `revocations_are_checked_against_a_large_directory_off_the_main_thread`, `a_huge_directory_is_read_in_steps` and `the_recovery_key_frees_a_directory_that_a_thief_has_swollen`.

**Cost.** A revocation takes one job longer. Two that cross at one relay may both be taken, as they may at two relays. Each lookup still checks every signature that counts.

**What was left at first.** Lookups ran on the threads that validate epochs, so six in a swollen directory held up every group's changes. They now have threads of their own, and those of over 64 KiB have others, at a lower priority.
One pool for all lookups would not do, since adding a member waits for one. `lookups_in_a_swollen_directory_hold_up_no_epoch_and_no_other_lookup` shows it. That costs 4 to 8 more threads, which are mostly asleep.
