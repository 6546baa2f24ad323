# A node never freed the shards that it gave up, or its log's files

**Found by** a model, from reading the code. The manual admitted the first.

**How it showed.** Adding a node to relieve a full disk freed nothing on it. After one burst the write-ahead log's two files kept their size for good, and each start read both whole. Small rows that died before a restart stayed in the index.

**Cause.** Nothing erased a shard, because before the [handover](ops-k2-three-moves.md) no node knew when that was safe. The log's files were only ever written over. The index was compacted on a count that lived in memory, and that left out rows.

**Fix.**

- A released keeper erases its copy, shard by shard (`owner/space/shedding.rs`). What earlier releases left behind is first offered to its owner like any kept shard, since the manual's way back may still need those votes.
- Once a minute the log's writer cuts both files down to what they needed in that minute, unless a flush is under way. Cutting a file as it is begun again was the first idea, but an idle node begins none.
- Each reading back of the table measures the index's live bytes, so no count has to be stored.

## Traps

All three are about a shard that comes back.

- **The node went on with its old log.** After a clean stop it continues its log's name, and the erased topics then began again at position 0. Nine of 60 moving seeds failed with "has had two records at 0". A node that gains shards now begins a new log.
- **Its marks said that it had copied its peers' records.** They are deleted with the shard.
- **A shard may be half erased.** Only one ever is, and the node finishes it before it starts.

`operator vouch` ignores erased shards, or it would claim that the relay had never voted there.

**Tests.** `a_node_frees_the_shards_that_it_has_handed_over_and_refills_them_if_they_return`, `a_node_that_gets_erased_shards_back_copies_them_from_its_peers_again`, `shards_that_an_earlier_release_left_behind_are_handed_over_and_freed`, `the_logs_files_shrink_after_a_burst_and_keep_what_is_not_flushed` and `space_that_died_in_the_index_is_given_back_after_a_restart`.

**Cost.** Erasing takes about a thousand operations on the store in each tick, so an empty half of the shards takes 10 s. An index of over 8 MiB is read once more at each start and every six hours. A shard that comes back is fetched whole.
