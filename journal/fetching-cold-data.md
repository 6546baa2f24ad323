# Fetching cold data on other threads

The owner read its store on the main thread. With the page cache kept empty, a model tester saw live edits go from 10 to 52 ms at p99 beside returning readers, on a disk that needs 0.13 ms for a read. The target is 5 ms more at most.
[An earlier entry](a-large-store.md) has the first design. This one says what was built, and where that design was wrong.

## What was built

The core reads the store in over 160 places, and they all stay synchronous. There are three parts.

| Part | Job |
|---|---|
| `storage/src/disk/waits.rs` | Times each read. One of over 20 µs asks the kernel whether the thread has read from the disk. The store is *cold* while such waits take over 2 ms a second. |
| `storage/src/engine/fetched.rs` and `disk/readers.rs` | Up to 64 threads make the reads that the core expects, and the engine keeps what they found. |
| `relay/src/owner/fetching` | Sets work aside before it has read or decided anything, in lines that keep the orders that matter. `reads.rs` has all the guesses. |

Work that was set aside is like a message that came a little later, so epochs, trims and moves need no new rule. A wrong guess costs a wait on the main thread, which is counted.

## Figures

These are runs of `workloads/cold.toml`, in release builds without LTO, at real-time priority on a very busy virtual machine. Readers open 1,000 boards a second at one node, whose table is dropped from the page cache four times a second.
The waits are the live editors' seen p99 above the links, in ms. Every run was valid and had no violation.

| Build | Runs | Warm | Cold | Cold, 2 ms a read | Reads that blocked a main thread: cold, and with 2 ms |
|---|---|---|---|---|---|
| No fetching | 1 of each | 9.2, 8.9 | 31 | 261 | About 4,700 system calls |
| Fetches only warm the caches | 1 | 20 | 16 | 549 | 253, and 1,248 |
| **Findings are kept** | 2 | 10.2, 7.2 | **8.4, 6.0** | **6.5, 6.9** | 5, and 5 |

"No fetching" is the second build with a preloaded library that hides the kernel's count of reads. That library also added its 2 ms, to each `pread` that missed the cache. The other rows use the lab's `slow_reads`, which sleeps after the read, once for each time that the thread has slept in it. So the last column of waits compares two kinds of delay.

- Without fetching and with 2 ms reads, the node sent 622 devices away and the slowest boards took 11 s to open. Now none leaves, and they take 0.7 s, as when warm.
- The five nodes made no fetch in the warm phase, and 18,700 in each cold one. What is added to a warm read is two readings of the clock, and to a warm edit a look at two flags. We have not timed that.
- The cold node used 0.52 to 0.63 cores against 0.48, and 43 MiB more. Its main thread computed for 20% of the time against 25%, since the lookups have moved.
- Saved p99 was 23 to 35 ms in five of the last row's six phases. In one cold phase it was 301, while syncs on the shared disk took five times as long at all five nodes. Calm phases of that run had up to 159.

With 400 MiB of ballast in each store and the default cache, one run gave 6.8 ms warm and 6.0 cold.

We also played `faults` at a tenth of its load and half its length, with all five stores cold and 2 ms reads. Seen p99 in its calm phase was 7.5 ms in two runs, and 23 without fetching. In the phases with faults, cold stores made no clear difference.
Both runs had one violation, and so had a run without the two disk faults: a member was added again just before three relays died, and its edits were saved only after they came back.

## Decisions

**A warm store fetches nothing.** The first design parked every request whose topic was not loaded. At the peak that is each routine question about an idle board, and each would cost a second thread's waking and a turn.
We wanted to try each read without blocking, but lsm-tree calls `pread` itself. So the store judges by the last reads' waits, at the price of the first millisecond of a cold spell.
Small and large values are judged apart. The heap is written past the page cache, so any node that serves history has cold records, long before its index is cold.

**What was found is kept.** The first design only warmed the caches, since we thought that values would each need invalidating. We built that, and it met the target on the fast disk. With 2 ms reads it failed, as the second row of figures shows: the lab emptied the page cache between a fetch and its use, the main thread waited, and that made the gaps longer.
A real cache would seldom drop what was just read, but we did not want the gain to rest on that. Invalidating turned out to be one line. The findings stand in for the table, and the tails are laid over them as ever, so they are right until a tail is dropped. Then all go, with those of fetches that began earlier.
`what_a_fetch_has_found_is_never_read_once_it_is_out_of_date` checks that against the reference store.

**Work waits behind the scheduler, and not in front of it.** In front, a failover would have queued 100,000 fetches, in order of arrival and also for sessions that had left. Now a class with 1,024 reads under way gets no credit, so the queue stays in the waiting room.
Pages take a second turn after their fetch, or 64 of them would reach a gateway at once.

**A peer's batch waits whole, and in order.** Parking single entries would have cost most batches a second signature on a cold node, and would have needed slots outside the topic that has yet to be loaded. Forwards wait by topic, so a busy board is seen without delay. It can be saved later by one fetch.

**Consensus never waits.** An intent's fetch takes the group's rows along, well before the votes come.

**Nothing times out.** The first design treated a fetch as ended after a second. That would move the waits to the main thread just when the disk is slowest.

**The guesses are tested.** The simulated store notes each read that no fetch has made. The first guesses, from reading the code, missed eight of a subscription's rows. The scripts in `cold_stores.rs` now fail if a returning reader or a first edit needs one more.
A third of the seeds have cold relays, with fetches of up to 400 ms that read at their start, so that their findings are as old as they can be.

## A warm store that counted as cold

At an eighth of the peak, stores that fitted in memory fetched for 7 to 16% of edits. We guessed that a lock or a lost processor passed for a disk. That was only half right, since the kernel's count of reads was already required. By reading we found three causes:

- That count was compared with one from the thread's last slow read, however old. A page fault of the program in between made the next slow read a wait.
- One wait of 1 ms made a store cold, and one of 20 ms kept it so for 10 s. A wait includes any time without a processor.
- Those machines' kernels drop idle pages of the cache by themselves, so a few waits are real.

The count is now at most 1 ms old, a wait counts for no more than the median of the last nine, and waits may take 1% of the time instead of 0.2%. In the set-up of the whole peak, one node had then made 1,066 fetches in all. We did not measure the three apart, nor play `cold` again.

## Rehearsals

A guess could name only reads whose keys are known beforehand. A trim's follow from its snapshots' row, and a review's from the pledges that it finds. So a fetch may now carry a closure, which runs against the table alone on a reading thread, and whose writes are dropped.
Where the work needs nothing but the store, as in erasing handed-over shards and in the search for fenced edits, the closure is the work's own code. Steps that run at each tick wait at a `Gate`, which halves their pace while the store is cold.

`perf record -e block:block_bio_queue --call-graph dwarf` on the main thread of a node with too little memory found what the simulator's scripts had not. Of 177 reads in 20 s, 91 were certificates for a peer's question about an idle group, and 81 were records that outlines were compared with. Both are now fetched, which we have not measured.

## What is left

- **Some work still reads on the main thread:** a session's end, a group's founding, uploads to a bucket, an epoch that arrives with no intent before it, recalls, and directories of over 64 KiB. So does the index of pledges, if a removal comes before it is complete.
- Deletions, erasures and the sweep of fences [have since been fetched](half-an-hour-on-a-large-store.md#deletions-erasures-and-fences).
- **A stranger can have the threads read a large row again and again.** The limit on heavy reads counts only the main thread's.
- **Rows together, and merged chunks.** Both would now save only the disk's time, and [sieves](sieves.md) spare it the filters. We have built neither.
- **The half-hour run had not passed,** and [a later entry](half-an-hour-on-a-large-store.md) has why. One void run of the build before these changes had a twentieth of the load and stores of 1.9 GiB, on a very busy machine. The node that was held to 340 MiB was killed for its memory after ten minutes. Another's own memory rose from 240 to 450 MiB, while its index stayed within ten runs. We have not traced that, nor timed turns.

In that run a start after a kill voted within 0.2 s and had caught up after 8 s, and one after a reboot took 1.6 s and 4 s. Half a store, 933 MiB, moved to a new node in 125 s at an even pace. An empty node was refilled with 1,900 MiB in 102 s, and took 670 MiB of memory for that.
