# Compaction fell behind while idle, and the store then hung for good

**Found by** a model reviewer of 0.7.0, who read the store against fjall 3.1.13 and lsm-tree 3.1.10. Scaled down, it hung at the equivalent of a 37 GB index.

**How it showed.** We rebuilt a real node's index with files of 16 KiB, and gave it [one step for each flush](../a-large-store/arrears.rs) until level 0 had 200 runs. That took 806 flushes of 42 kB. Each program then ran on it, beside four other relays.

| | 0.7.0 | Now |
|---|---|---|
| Compaction | It stood still. | 184 changes of the tree in 31 s took it from 203 runs to 4. |
| The first flush | It never ended. | It ended after about 30 s. All 18 edits were on the board. |
| What the node said | `ready` | `tessellate_flush_wait_seconds` rose, and fell to 0. |
| SIGTERM | It still ran 30 s later. | It exited in 0.3 s. |

**Cause.** fjall queues one step of compaction for each ingestion and one at a start. Below level 0 a step moves about one file, and level 0 is merged only when no other level is fuller. So a large index owed more steps than it was given. At 200 runs we stopped ingesting to wait for compaction, which only an ingestion would start.

**Fix.** fjall runs with no workers, and `disk/compactor.rs` takes steps until the tree stops changing, also at a start. A waiter goes on as soon as that thread is idle or has failed. Moving live values out of sparse heap files now waits for compaction too.

What the libraries' source showed:

| Question | Answer |
|---|---|
| Does anything need fjall's worker? | Only flushes of memtables, and data enters by ingestion. An ingestion offers its step with `try_send`, so a full queue does not block it. It also flushes a memtable that 0.7 left in the journal. |
| Why did upkeep write a dummy key, which could block for ever? | To raise fjall's mark below which old values go. Our readers hold their own versions' files, so we pass the highest mark, and the dummy write is gone. |
| Does the strategy always have a step when level 0 is full? | No. It looks only at the fullest level, and does nothing if every merge there would take over 50 files. At 200 runs the compactor then rewrites the whole index. No run or test has reached that. |
| Can we write our own strategy? | No. The trait's arguments have types that lsm-tree does not export. |
| Can the tree's stop signal cut a long merge short? | Do not use it. By reading, `merge_tables` then installs the part that it has written and drops all its inputs. |
| Can the main thread ask the tree for its size? | It would wait while a new list of files is synced, and for ever if that hangs. So it now reads the size of the published version. |

**A store that cannot flush says so.** We put a named pipe where a real node's next list of files would be written. The node went on answering, the metric rose, and `operator status` said "its store has finished no flush for 79 s". The alert fires at 60 s. The node stays `ready`, since it still saves edits until its tail is full.

**Scans.** A scan of topics ran on to the last topic of all, over every tombstone on its way. The reviewer measured 0.42 s for a million. Seven callers now give the end of their group, board or shards. We did not time that again.

**Tests.** `a_store_whose_index_can_take_no_more_runs_flushes_again`, `an_index_that_needs_many_steps_for_each_flush_settles` and `a_flush_that_does_not_end_shows_how_long_it_has_taken`.

## What is left

- **Flushes can still outrun compaction.** The brake is a second for each flush. [The same flushes](../a-large-store/keeps_up.rs), 0.1 s apart on a very busy machine, left at most 37 runs by flush 800 and 50 by flush 1,000. A further 100 flushes, 1.2 s apart, saw 59. Compaction wrote 11 bytes for each byte of index. `TessellateCompactionIsBehind` watches this.
- **Choosing a step takes quadratic time.** We first blamed those runs on slow syncs. Once the flushes stopped, level 0 emptied, but each further step took 3 to 4 s of processor time, with 1,860 files in the level that it drained. perf showed comparisons of keys: `pick_minimal_compaction` tries every window of the level for one that can move without a merge, under a lock that ingestion needs. Arrears therefore slow their own repayment.
  That store stood for 43 GB. Without arrears such a level has 800 files, which we estimate at 0.7 s a step, and from an index of about 140 GB it grows towards 8,000.
  Now `step` gives the strategy files of a 5,120th of the index once that is over 16 MiB, which is from 80 GiB on. By the strategy's source, that keeps the tree at four levels and that one at 800 files.
  The first level grows too, to 1.6 GB for an index of 1 TB, and is rewritten at every eighth flush. **We have not run it at that size.** A model with tiny files needs thousands of steps of 0.7 s to get there.
  A linear search would be better. It has to be in lsm-tree, since the types that a strategy of our own would need are not exported.
- **A rewrite of the whole index is one step.** It follows the death of half the table. Meanwhile nothing else is merged, and a stop waits for it. At a flush each 10 s, 200 runs allow it 33 minutes.
- **A store that 0.7 left at 200 runs** works off its fullest level before its first flush. At full size we expect minutes, and the node may refuse records meanwhile.
- **Some scans still have no near end.** The comparison with a bucket looks for the next shard that has topics, a one-time upgrade reads all topics, and `Table::scan_from` runs to the end of its table.
