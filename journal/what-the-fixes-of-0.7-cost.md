# What the fixes of 0.7 cost

**On a calm day edits cost about the same as in 0.6.0, but a change takes 1.1 s in place of 0.8, and 5 s in place of 1.3 at p99, which is [an add that waits for a writer](#which-changes-are-slower). In a burst of changes, relays use about 40% more CPU, and edits are seen later.**

## Method

*Old* is 230106d0, which is release 0.6.0, and *new* is 235e5bf7. Later commits were not measured. They include the [removal of the holding of a link's guests](holding-a-links-guests.md).
The two ran in turn, three times each, with seeds 1, 2 and 3 and no warm-up run. Nodes and devices shared one virtual machine with 32 AMD EPYC cores, which ran nothing else. Each commit used its own lab.

```sh
CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked -p tessellate -p tessellate-lab
target/release/tessellate-lab run workloads/workday.toml --seed $SEED --time-scale 0.5 --report workday.json
target/release/tessellate-lab run workloads/burst.toml --seed $SEED --report burst.json
```

So `workday` had its whole load for 30 s in place of 60, and `burst` ran whole. **None of the twelve runs was void or had a violation**, and no change was refused.

The tables give every run, in the order of the seeds. *Seen* and *saved* are the waits above the links' delay. A row is bold if all three new figures lie outside the old range by more than 5%. Three runs cannot show a small difference.

† The host was busy. The cores waited for it for 407 s in all during the first old pair of workloads, and for 722 s during the last new pair, against 3 to 31 s in the others.

## `workday`

Both commits saved 12,400 to 12,640 edits a second, and committed 255 to 301 changes in a run.

| | Old: 1†, 2, 3 | New: 1, 2, 3† |
|---|---|---|
| Relays' CPU, µs an edit | 431, 344, 352 | 356, 356, 434 |
| Relays' memory, MiB | 2,818, 2,742, 2,710 | 2,687, 2,871, 2,636 |
| Seen, median in ms | 15, 6, 6 | 5, 6, 12 |
| Seen, p99 in ms | 74, 45, 46 | 46, 59, 70 |
| Saved, median in ms | 39, 17, 17 | 17, 17, 31 |
| Saved, p99 in ms | 108, 58, 60 | 58, 59, 85 |
| The longest stall, ms | 495, 479, 683 | 473, 467, 674 |
| Bytes to devices, for each edit | 2,424, 2,264, 2,550 | 2,392, 2,265, 2,514 |
| Bytes between relays, for each edit | 1,586, 1,601, 1,587 | 1,568, 1,629, 1,566 |
| **A change, median in s** | 0.87, 0.81, 0.82 | 1.10, 1.09, 1.16 |
| **A change, p99 in s** | 1.3, 1.3, 1.2 | 4.7, 5.0, 5.0 |
| **The slowest change, s** | 1.5, 2.6, 2.4 | 5.8, 5.3, 5.7 |
| **A join, median in s** | 0.94, 0.87, 0.89 | 1.20, 1.22, 1.28 |

In the quiet runs an edit takes 1 to 3% more CPU, which is about as much as the two quiet old runs differ. A change's p99 rests on the three or so slowest of a run.

### Which changes are slower

Only adds are, since [a share now syncs first and never skips its snapshot](presenting-snapshots.md). We played 120 small teams with 350 edits a second and 200 changes a minute for 40 s, once on each commit, and read each change from the lab's history. The new code was a308da35 as a debug build, on a shared machine.

| Devices | | 0.6.0 | New |
|---|---|---|---|
| A tenth of the boards full, the rest [light](../docs/lab.md) | A rotation or removal, median in s | 0.6 | 0.7 |
| | An add, median and slowest in s | 0.8, 1.6 | 1.2, 5.2 |
| | All changes, p99 in s | 1.1 | 4.9 |
| All boards full | An add, median and slowest in s | 0.8, 1.9 | 1.2, 2.3 |
| | All changes, p99 in s | 1.9 | 2.2 |

**The 5 s come from the lab's light devices.** The four adds of over 4 s were all on boards whose writers were light. Such a device confirms no snapshot, so the admin waits its 3 s for a second writer, as it does for one who is offline. Release 0.6.0 did not read a board that the admin had never opened, which was a leak.
With full devices the same adds took 1.9 to 2.3 s. So an add costs 0.4 s more, and 3 s on top if the board has deleted content and its other writers are all away.

## `burst`

Relays' CPU is divided by the edits of a phase, about 2,200 a second among the lone changes and 1,100 afterwards. It includes the work on changes, so it cannot be set beside that of `workday`.

| Phase | | Old: 1†, 2, 3 | New: 1, 2, 3† |
|---|---|---|---|
| Lone changes | A change, median in s | 0.70, 0.66, 0.71 | 0.72, 0.64, 0.71 |
| | **A change, p99 in s** | 2.18, 2.21, 2.16 | 2.54, 2.36, 2.56 |
| | Relays' CPU, µs an edit | 1,083, 954, 1,141 | 1,194, 1,112, 1,470 |
| | Seen, p99 in ms | 55, 35, 88 | 74, 46, 90 |
| | Saved, p99 in ms | 64, 57, 95 | 81, 60, 102 |
| 300 changes at once in a group of 2,000 | A change, median in s | 1.7, 2.4, 1.9 | 1.5, 2.2, 1.6 |
| | A change, p99 in s | 2.4, 3.4, 2.6 | 2.9, 3.1, 2.7 |
| | The slowest change, s | 4.4, 4.4, 5.2 | 7.6, 6.0, 4.5 |
| | **Relays' CPU, µs an edit** | 1,989, 1,973, 2,056 | 2,791, 2,291, 2,760 |
| | Relays' memory, MiB | 839, 911, 882 | 1,102, 942, 1,157 |
| | kB to devices, for each edit | 104, 123, 139 | 196, 143, 162 |
| | **Bytes between relays, for each edit** | 3,543, 3,522, 3,702 | 4,140, 4,094, 4,046 |
| | **Seen, p99 in ms** | 165, 166, 137 | 249, 209, 393 |
| | Saved, p99 in ms | 56, 63, 62 | 72, 59, 73 |
| The same, and the committer goes silent | A change, median in s | 3.7, 2.9, 2.5 | 1.9, 1.7, 2.6 |
| | A change, p99 in s | 4.9, 3.9, 3.3 | 4.2, 4.2, 3.9 |
| | The slowest change, s | 5.2, 5.3, 10.9 | 11.7, 11.0, 6.5 |
| | Relays' CPU, µs an edit | 2,410, 2,545, 1,784 | 2,580, 2,337, 3,156 |
| | Seen, p99 in ms | 226, 145, 87 | 211, 82, 195 |
| | Saved, p99 in ms | 238, 55, 56 | 104, 68, 78 |
| Revoking a device from 300 groups | The slowest change, s | 2.2, 2.0, 1.9 | 2.0, 1.9, 1.9 |
| | Relays' CPU, µs an edit | 2,590, 2,266, 2,105 | 2,121, 2,324, 2,415 |
| | Seen, p99 in ms | 134, 82, 82 | 78, 85, 100 |
| | Saved, p99 in ms | 226, 148, 131 | 156, 157, 162 |
| Adding 2,000 at once | The change, s | 4.3, 4.0, 3.8 | 3.8, 3.8, 3.8 |
| | The last join, s | 12.5, 10.4, 9.8 | 10.0, 10.9, 10.4 |
| | **Relays' CPU, µs an edit** | 2,463, 2,340, 2,471 | 2,910, 3,032, 3,030 |
| | Seen, p99 in ms | 975, 770, 811 | 672, 946, 963 |
| | **Saved, p99 in ms** | 88, 107, 98 | 221, 274, 249 |

By the medians, relays use 39% more CPU during the 300 changes, and 23% more while 2,000 are added. During the 300 changes their memory and the bytes to devices are also higher in every new run than in any old one. We did not trace which fixes cause these.
The ranges of the slowest change overlap in both bursts. With a silent committer it takes either 5 to 6.5 s or about 11 s, on both commits.

## An earlier run, at e530069f

`workday` ran for its whole 60 s, in turn with 230106d0 on a machine of the same kind. No run was void or had a violation, and each saved 12,550 edits a second. The host was busy during the first three of the six runs.

| | 230106d0 | e530069f |
|---|---|---|
| Seen, p99 in ms | 68, 45, 45 | 46, 45, 46 |
| Saved, p99 in ms | 100, 58, 57 | 60, 58, 57 |
| Relays' CPU, µs an edit | 395, 335, 335 | 366, 348, 338 |
| Relays' memory, MiB | 2,670, 2,677, 2,726 | 2,661, 2,631, 2,686 |
| A change, median in s | 0.82, 0.80, 0.80 | 0.98, 0.98, 0.98 |
| A change, p99 in s | 1.5, 1.4, 1.5 | 5.1, 5.0, 5.0 |
| The slowest change, s | 26 | 26 |

So the median change seems to have gained another 0.1 s since then, though the runs differ in length and seeds. The shorter runs had no change of 26 s on either commit, which does not show that it is gone.
