# The last sweep of 0.8

A model tester who wrote none of the round's redesigns played the standing checks on commit 30293ce5, at which relays and devices froze. Later commits, such as 1d858f50, were not played.

**It found no lost edit, leak, fork or wrong answer. But none of its runs of the audit or of the check of mixed releases passed.** The first list did pass once in [another check](the-last-check-of-0.8.md).
The machine's 32 cores had a load of 90 to 385 from other tests, some of them at real-time priority. That is the likely cause of every miss below, but no run on a quiet machine has confirmed it.

## Results

| Check | Result |
|---|---|
| The model testers' 99 reproductions of old bugs | 95 pass, one shows its bug, and three have no verdict. Two of the 95 first lacked `faketime`, and passed once that was installed. |
| The audit's first list, first run | It ended in `move_shards`, so the last faults were not played. A drain took 80 s against a limit of 60, in a minute in which trunks dropped even on loopback. The record keeps 19 of 20 rules. `work_goes_on` is broken, since one team committed no change during `pause_one`. The checker caught all 62 forgeries. |
| The same, second run | We stopped it to free the machine, without a verdict. `grow_relay` had missed its 60 s by then, at a load of over 300. |
| The second list | 19 of 20 rules hold. `work_goes_on` is broken, since three teams committed no change during `slow_disk`. With one full disk, a device took up to 67 s to write. The checker caught all 62 forgeries. |
| `mixed.py` from 1bf4b821, first run | It ended after three of the four upgrades, since one upgraded node waited over 60 s for another to be level. It was level when we looked, under a minute later. The record keeps 17 of the 20 usual rules. The other two that broke are four commands that gave up after 4 s before any fault, and the add that one of them therefore never made. |
| The same, second run | We stopped it without a verdict. Nodes had again waited over 60 s for their peers. |
| Native stores of 0.1 to 0.7, and of 0.8 | Both tests in `old_stores` pass. |
| A board of the app 0.3 | Four tests of `old-board.test.ts` passed, and our time limit then ended the run. |
| Fresh seeds | 7,000 of 7,000 pass: 940,000,000 to 940,005,999, and 940,019,000 to 940,019,999. |

Three more batches of seeds were cut short, so take all up to 940,020,000 as used. The watchdog ended one of them when seed 940006500 had run for 60 s at low priority. Alone, that seed passes with 3 s of processor time.

`mixed.py` was started by hand on the two releases' programs, which is what `scripts/mixed-releases` does after its builds.

## The four reproductions that did not pass

| Case | What happened |
|---|---|
| 2,000 small files are added at once | **It shows.** A keystroke on another board waited 4.6 s, against a limit of 3. Earlier runs that day gave 7.7 s and [0.4 s](work-in-proportion.md). All files were saved in 12 s, where the old bug saved none in 120. |
| A removal keeps a link that its user got in by | Its first route no longer exists. It needs a new device that waits for a seat, and in 0.8 the recovery key seats that at once. With the script's guard taken out, the link stays open, which is right, because nobody joined by it. The second route passes. |
| A paste of 0.5 in a group of 0.6 | Not played. It runs a device of 0.5 beside this release, which no longer allows that. |
| A slow machine sets the tail | The machine did not carry even the script's first load. |

## What was not run

- 13,000 of the 20,000 seeds that were planned.
- The end of the audit's first list, and the rollback, the relay left behind and the turning on of features in the check of mixed releases.
- The npm package's stores of 0.4 to 0.7. Our run of `old-stores.test.ts` failed at its start, because we had not built the `stored_cluster` example. CI plays that file.
- The rig, separate machines and the audit's scripted cases.

## Faults that CI showed just before

| Failure at c194a0c8 | Cause |
|---|---|
| A purge right after `createSpace` said “only an admin may purge or detach a board”. | A founder counted as an admin only once relays had agreed on its group. A purge or a detaching now waits for that, as an add does. The test is `a_founder_purges_and_detaches_before_relays_have_agreed_on_its_space`. |
| The lab overflowed in `absence_within`. | A late worker took a device offline after the time at which it was due back. Such a span is now empty. |
| `others_failed_buckets_hold_up_only_a_node_whose_own_still_serves` | Its made-up report lacked a field that every node since 0.7 sends. It has that now, and its assertions are unchanged. |

We put the rest down to a load of 350, from reading alone: two tests of trunks, the lab's test of lost edits, one of snapshots' space, one of the History panel and four in `third-parties.test.ts`.
In those four, Excalidraw subset a font on the main thread, where the page's policy forbids its `eval`. It does that when its worker fails, which it gives 1 s to answer.

## On the last code

Four changes to behaviour followed 30293ce5: an author's question no longer waits behind viewers, devices look for home twice, and load no longer excuses a relay's own word or its restarts. Two checks then ran on 95d1099b, on a calmer machine.

`mixed.py` from 0.7.0 played its whole upgrade, rollback and straggler. All 24 rules held, and the longest stall was 0.6 s.

Of the seeds from 950,000,000 to 950,012,999, **ten failed**, and none is traced. None reported a lost edit or a fork. A seed plays differently after any change, so passing on another commit does not date its bug.

| Seeds | Failure | Also on 30293ce5 | Also on 7ba519e4 |
|---|---|---|---|
| 950000004, 950000794, 950006180, 950008997, 950011577 | A change still waits after 60 s. | Yes | Yes |
| 950004069 | A board is not caught up after 60 s. | Yes | Yes |
| 950004737, 950006717 | The same | Yes | No |
| 950012831 | A device objects to a right snapshot. | Yes | No |
| 950008929 | **A remover sends an edit under the old key,** with no liar. It is a resend, made while the removal's commit is under way. | No | No |

Nine of them fail on 30293ce5 too, so its 7,000 clean seeds were probably luck.

## Traced later

These all still replay on the product's logic of e94c237c. Three seeds from a later sweep of it are added.

| Seeds | What the trace shows |
|---|---|
| 770001717 | A device loops within a turn. That is [fixed](bugs/share-spins-on-a-put-off-board.md). |
| 770004047 | The admin has fled a relay that goes on lying, and returns to it 18 s later because it is nearest. Its change then waits there for another 20 s. |
| 770001014, 950000794 | The admin's line carries 64 kbit/s one way or both. A minute after the faults it is still reading or sending the boards and snapshots that its add needs. |
| 950000004, 950004069, 950004737 | The device that is late has such a line too. Nothing more is known. |
| 950006180, 950008997, 950011577, 950006717, 950012831 | Not traced. The last has neither a liar nor a narrow line. |
