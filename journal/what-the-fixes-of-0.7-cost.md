# What the fixes of 0.7 cost

**On a calm day edits cost about the same as in 0.6.0, but a change takes 1.1 s in place of 0.8, and 5 s in place of 1.4 at p99, which is [an add that waits for a writer](#which-changes-are-slower). In a burst of changes, relays send each other 14% more bytes. They used 7% more CPU on a busy host, and 39% more in [an earlier, quieter run](#at-235e5bf7).**

**One new run of `burst` [broke `saved_is_delivered`](#the-violation), which was [a fault of the lab](bugs/lab-light-guest-misses-edits.md).**

## Method

*Old* is 230106d0, which is release 0.6.0, and *new* is 8be52d51. Later commits were not measured.
The two ran in turn, three times each, with seeds 1, 2 and 3 and no warm-up run. Nodes and devices shared one virtual machine with 32 AMD EPYC cores, which ran nothing else. Each commit used its own lab.

```sh
CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked -p tessellate -p tessellate-lab
target/release/tessellate-lab run workloads/workday.toml --seed $SEED --time-scale 0.5 --report workday.json
target/release/tessellate-lab run workloads/burst.toml --seed $SEED --report burst.json
```

So `workday` had its whole load for 30 s in place of 60, and `burst` ran whole. No change was refused in a measured phase.

**The machine's host was busy throughout, and two old runs of `burst` were void.** A run is void if 1% of its edits are made over 50 ms late. No run was repeated.

| | Old: 1, 2, 3 | New: 1, 2, 3 |
|---|---|---|
| The cores' wait for the host during both workloads, s in all | 1,610, 578, 536 | 875, 680, 351 |
| `workday` | All valid, with no violation | All valid, with no violation |
| `burst`: how late edits were made, p99 in ms | 50.2 (void), 52.5 (void), 17.5 | 33.3, 49.9, 22.4 |
| `burst`: violations | 0, 0, 0 | 1, 0, 0 |

The tables give every run, in the order of the seeds. *Seen* and *saved* are the waits above the links' delay. A row is bold if all three new figures lie outside the old range by more than 5%. Three runs cannot show a small difference, least of all on a busy host.

### The violation

With seed 1, the new commit's `burst` reported this in the group of 2,000:

```text
saved_is_delivered: device 2000 lacks 2 saved edits of device 493, from number 0, saved at 14838753 µs
```

Device 2000 was a light guest, and device 493 was removed in the burst that added it. We later [traced that to the lab](bugs/lab-light-guest-misses-edits.md). Our first guess, a snapshot that had given way to its successor, was only the rarest of three causes.

## `workday`

Both commits saved about 12,400 to 12,630 edits a second, and committed 255 to 301 changes in a run.

| | Old: 1, 2, 3 | New: 1, 2, 3 |
|---|---|---|
| Relays' CPU, µs an edit | 430, 425, 425 | 426, 432, 373 |
| Relays' memory, MiB | 2,341, 2,520, 2,605 | 2,443, 2,545, 2,497 |
| Seen, median in ms | 16, 8, 9 | 9, 10, 7 |
| Seen, p99 in ms | 71, 53, 58 | 51, 56, 49 |
| Saved, median in ms | 44, 23, 25 | 25, 26, 18 |
| Saved, p99 in ms | 105, 71, 72 | 72, 80, 62 |
| The longest stall, ms | 506, 476, 701 | 468, 471, 466 |
| Bytes to devices, for each edit | 2,384, 2,235, 2,500 | 2,358, 2,255, 2,522 |
| Bytes between relays, for each edit | 1,554, 1,552, 1,573 | 1,585, 1,561, 1,552 |
| **A change, median in s** | 0.89, 0.82, 0.84 | 1.11, 1.11, 1.11 |
| **A change, p99 in s** | 1.3, 1.6, 1.4 | 4.8, 5.0, 5.0 |
| **The slowest change, s** | 1.4, 2.6, 5.0 | 5.8, 5.4, 5.6 |
| **A join, median in s** | 0.95, 0.90, 0.91 | 1.22, 1.25, 1.24 |

An edit's CPU is the same by the medians. On both commits it is about a fifth above that of the [quiet earlier runs](#at-235e5bf7). A change's p99 rests on the three or so slowest of a run.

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

| Phase | | Old: 1†, 2†, 3 | New: 1‡, 2, 3 |
|---|---|---|---|
| Lone changes | A change, median in s | 0.86, 0.72, 0.71 | 0.74, 0.71, 0.70 |
| | A change, p99 in s | 2.77, 2.34, 2.26 | 2.39, 2.60, 2.34 |
| | Relays' CPU, µs an edit | 1,313, 1,341, 1,313 | 1,285, 1,368, 1,191 |
| | Seen, p99 in ms | 181, 144, 55 | 86, 121, 28 |
| | Saved, p99 in ms | 221, 160, 81 | 113, 146, 53 |
| 300 changes at once in a group of 2,000 | A change, median in s | 2.1, 2.1, 2.0 | 2.1, 1.9, 2.3 |
| | A change, p99 in s | 3.5, 3.1, 2.8 | 3.4, 3.0, 3.5 |
| | The slowest change, s | 7.4, 3.3, 5.3 | 7.0, 7.9, 5.5 |
| | Relays' CPU, µs an edit | 2,450, 2,653, 2,482 | 2,776, 2,660, 2,580 |
| | Relays' memory, MiB | 1,026, 1,047, 976 | 1,156, 1,122, 1,000 |
| | kB to devices, for each edit | 146, 166, 125 | 177, 150, 128 |
| | **Bytes between relays, for each edit** | 3,618, 3,731, 3,702 | 4,205, 3,965, 4,297 |
| | Seen, p99 in ms | 270, 309, 255 | 166, 309, 148 |
| | Saved, p99 in ms | 158, 80, 133 | 172, 130, 110 |
| The same, and the committer goes silent | A change, median in s | 2.1, 1.9, 3.3 | 3.1, 3.0, 2.9 |
| | A change, p99 in s | 4.0, 3.9, 4.5 | 4.2, 4.4, 4.7 |
| | The slowest change, s | 11.5, 10.9, 6.3 | 11.8, 11.4, 10.9 |
| | Relays' CPU, µs an edit | 2,577, 2,514, 2,572 | 2,656, 3,119, 2,596 |
| | Bytes between relays, for each edit | 3,684, 3,728, 3,928 | 4,095, 4,697, 4,220 |
| | Seen, p99 in ms | 293, 183, 166 | 236, 179, 200 |
| | Saved, p99 in ms | 127, 110, 97 | 132, 130, 87 |
| Revoking a device from 300 groups | The slowest change, s | 2.8, 2.5, 2.1 | 2.7, 2.5, 2.0 |
| | Relays' CPU, µs an edit | 2,704, 2,769, 2,612 | 2,904, 3,021, 2,633 |
| | **Relays' memory, MiB** | 943, 968, 893 | 1,025, 1,193, 1,036 |
| | Seen, p99 in ms | 307, 190, 126 | 246, 194, 132 |
| | Saved, p99 in ms | 745, 291, 225 | 436, 317, 204 |
| Adding 2,000 at once | The change, s | 4.9, 4.7, 4.3 | 4.1, 4.1, 4.1 |
| | The last join, s | 15.7, 13.0, 12.1 | 12.1, 12.8, 12.5 |
| | Relays' CPU, µs an edit | 2,664, 2,764, 2,691 | 2,744, 2,712, 2,860 |
| | **The longest stall, ms** | 3,129, 2,804, 2,766 | 1,327, 1,381, 2,557 |
| | Seen, p99 in ms | 1,745, 868, 1,327 | 1,171, 1,507, 1,204 |
| | Saved, p99 in ms | 225, 313, 104 | 229, 279, 152 |

† Void. ‡ Had the violation.

By the medians, relays send each other 14% more bytes during the 300 changes, against 16% at 235e5bf7. We did not trace which fixes cause that.
They use 7% more CPU then, and 2% more while 2,000 are added, but the ranges overlap and the old medians include void runs. Seed 3, the only pair with two valid runs, gives 4% and 6%.

**This does not show that the earlier 39% are gone.** The gap closed mostly because the unchanged old commit rose from 1,989 to 2,482 µs an edit, while the new code went from 2,760 to 2,660.
The ranges of the slowest change overlap in both bursts. With a silent committer it takes 11 to 12 s in five of the six runs.

## Earlier runs

Each ran three times in turn with 230106d0, on a machine of the same kind. No run was void or had a violation. The tables give medians.

### At 235e5bf7

The commands and seeds were those above. This commit still [held a link's guests](holding-a-links-guests.md). The cores waited for the host for 3 to 31 s in four of the six pairs of workloads, and for 407 and 722 s in the first old and the last new one.

| | | 230106d0 | 235e5bf7 |
|---|---|---|---|
| `workday` | Relays' CPU, µs an edit | 352 | 356 |
| | Seen and saved, p99 in ms | 46, 60 | 59, 59 |
| | A change, median and p99 in s | 0.82, 1.3 | 1.10, 5.0 |
| Lone changes | A change, p99 in s | 2.18 | 2.54 |
| 300 changes at once | Relays' CPU, µs an edit | 1,989 | 2,760 |
| | Relays' memory, MiB | 882 | 1,102 |
| | kB to devices, for each edit | 123 | 162 |
| | Bytes between relays, for each edit | 3,543 | 4,094 |
| | Seen, p99 in ms | 165 | 249 |
| Adding 2,000 at once | Relays' CPU, µs an edit | 2,463 | 3,030 |
| | Saved, p99 in ms | 98 | 249 |

### At e530069f

`workday` ran for its whole 60 s. The host was busy during the first three of the six runs.

| | 230106d0 | e530069f |
|---|---|---|
| Relays' CPU, µs an edit | 335 | 348 |
| Seen and saved, p99 in ms | 45, 58 | 46, 58 |
| A change, median and p99 in s | 0.80, 1.5 | 0.98, 5.0 |

So the median change seems to have gained another 0.1 s since then, though the runs differ in length and seeds. The slowest change took 26 s on both commits. The shorter runs had no such change, which does not show that it is gone.
