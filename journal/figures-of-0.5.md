# The figures of 0.5.0, in the lab's new terms

**The baseline is commit 546984e0.** It is release 0.5.0 (9551f289) with only [the lab's way of measuring](what-the-lab-adds.md) changed, and a node's count of bytes by kind. Compare later work with it, and not with figures from the older lab.

All runs were on a quiet virtual machine with 32 AMD EPYC cores, in a release build, and none had a violation. Waits are the excess at p99 in ms, and each cell lists the runs in the order of their seeds.

| Run | Seeds |
|---|---|
| `peak-slice --time-scale 0.4` | 87022148, 87006536, 87020429 |
| The same with `--pause-for-kill` | 87000218, 87011528, 87005703 |
| `workday` | 87019194, 87008919, 87029267 |
| `workday-faults` | 87012679, 87005084, 87020013 |
| The same with `--nodes 1` | 87002714, 87025962, 87031095 |
| `all-hands` | 87007450, 87004322, 87006390 |

## What the new way of measuring changes

| | A model tester's runs of the old lab | Gross excess | Excess |
|---|---|---|---|
| `peak-slice`, calm: seen | 23 to 24 | 24.3, 24.1, 23.8 | 20.1, 19.6, 19.6 |
| The same, the median | 10 | 10.5, 10.1, 9.9 | 7.1, 6.8, 6.6 |
| The same, saved | 36 to 38 | 38.1, 34.8, 37.4 | 34.3, 31.5, 33.8 |
| `workday`: seen | 95 to 119 | 72.7, 72.2, 75.8 | 55.8, 55.6, 56.6 |
| The same, the median | | 22.5, 24.2, 24.7 | 11.7, 12.8, 12.4 |
| The same, saved | | 91.1, 93.7, 92.7 | 67.1, 68.1, 68.1 |
| The same, the longest stall | Up to 15 s | | 506, 553, 553 |

`peak-slice` has no loss on devices' links, so its gross excess should repeat the old lab's, and it does. Timers and jitter were 3.3 ms of its median. On `workday` they were 17 to 19 ms of p99, and we put the step before that down to the model of loss.
**None of this is a gain of the product.** A target that was set in the old terms must shrink by the same ratio. The wired p99 of 53 is that of drags' later frames, since first edits have 19 to 20.

## `peak-slice` after the fault

| | Killed | Paused |
|---|---|---|
| Seen in 4 s | 461, 387, 266 | 885, 872, 975 |
| Seen in 10 s | 346, 176, 142 | 692, 582, 762 |
| The longest stall | 888, 860, 807 | 3,117, 1,423, 1,408 |
| The busiest thread in 4 s, of a core | 0.95, 0.96, 0.95 | 0.91, 0.87, 0.88 |
| Seen in 10 s after the end | 109, 109, 109 | 110, 108, 109 |

## `workday-faults`

Stalls are those that reach into the fault's 10 s. Few full devices are struck, so one stalled device moves a p99 by seconds, and three runs say little about a factor of two.

| Four nodes a relay | Seen in 4 s | In 10 s | In 10 s, wired | After the end, 10 s | Stall | Stall, wired |
|---|---|---|---|---|---|---|
| Silent | 3965, 3113, 3211 | 4194, 2425, 2736 | 6390, 2949, 1892 | 196, 239, 169 | 8554, 8816, 9098 | 8543, 4031, 3865 |
| Killed | 758, 553, 647 | 342, 279, 224 | 481, 121, 112 | 140, 139, 139 | 1773, 1594, 1716 | 1773, 1255, 1351 |
| One node paused | 1098, 623, 159 | 938, 256, 142 | 144, 344, 113 | 136, 139, 189 | 5039, 8191, 7884 | 385, 8191, 7854 |
| Slow disk | 166, 131, 50 | 138, 131, 157 | 135, 56, 55 | 111, 109, 53 | 480, 795, 1311 | 370, 645, 521 |
| Route cut | 868, 6128, 225 | 2753, 4424, 424 | 1171, 1036, 512 | 57, 58, 56 | 9153, 9574, 3114 | 5450, 3484, 1829 |
| Unheard | 1409, 492, 1343 | 868, 243, 1024 | 483, 158, 424 | 170, 168, 160 | 3142, 2733, 3789 | 2151, 2234, 2231 |
| Two silent | 10027, 9044, 9503 | 9765, 7602, 7438 | 10027, 7274, 2802 | 428, 295, 334 | 10269, 10928, 11278 | 9980, 9897, 2799 |

| One node a relay | Seen in 4 s | In 10 s | In 10 s, wired | After the end, 10 s | Stall | Stall, wired |
|---|---|---|---|---|---|---|
| Silent | 3588, 7307, 2146 | 4620, 6160, 2359 | 354, 7209, 1090 | 143, 140, 142 | 10367, 8038, 8847 | 3833, 7660, 1903 |
| Killed | 831, 465, 614 | 664, 258, 504 | 367, 328, 218 | 139, 138, 135 | 1466, 1322, 1335 | 1337, 994, 1277 |
| Its one node paused | 7635, 1483, 1720 | 5865, 1057, 1163 | 7438, 827, 1155 | 161, 162, 160 | 9231, 8067, 5904 | 4187, 1893, 4404 |
| Slow disk | 155, 167, 151 | 143, 163, 159 | 155, 152, 160 | 103, 130, 134 | 810, 718, 1407 | 434, 718, 604 |
| Route cut | 1139, 1696, 414 | 844, 2851, 733 | 3506, 2720, 51 | 62, 66, 59 | 7030, 8332, 7853 | 7030, 5257, 655 |
| Unheard | 1016, 897, 803 | 508, 465, 416 | 938, 963, 295 | 163, 162, 160 | 4379, 3779, 2508 | 2553, 2578, 2211 |
| Two silent | 10224, 9437, 5702 | 8978, 8290, 4588 | 8290, 3424, 2261 | 610, 185, 212 | 11445, 11634, 11390 | 10546, 9856, 5524 |

- We did not expect that one route, cut one way, would be as bad as a silent relay. All five relays work, and three could pass the edits on. We have not traced it.
- One paused node of four restarted 3,485, 3,797 and 3,757 sessions in 10 s. Its relay has about 6,400 devices.
- With two silent relays some stalls last until they return, so 10 s is the fault's length and no upper bound.
- The calm phase counts a stall by when its edit was due. In `peak-slice` the fault strikes as that phase ends, so its calm stall of 0.8 to 1.4 s is probably the fault's.

## Bytes for each edit

| `workday`, to devices | | Between nodes | |
|---|---|---|---|
| `presence` | 2302, 2155, 2386 | `batch` | 864, 865, 861 |
| `short` and `run` | 686, 693, 690 | `presence` | 335, 328, 332 |
| `saved` and `receipt` | 339, 339, 338 | `framing` | 323, 319, 343 |
| `framing` | 172, 171, 172 | `repair` | 64, 65, 63 |
| `page` | 111, 106, 107 | `witness` | 64, 65, 65 |
| `witness` | 92, 92, 92 | | |
| All | 3752, 3613, 3843 | All | 1726, 1715, 1739 |

On four nodes, `batch` is 1,050, `framing` 810 to 930, `pledge` 240 and `receipt` 185. CPU was 292, 264 and 269 µs an edit on one node, and 696, 699 and 717 on four.
The tester had 600 on four nodes with equal maps. We have not separated the differing maps from the day's machine.

## `all-hands`

The first two runs were void, since 1% of edits were made over 66 and 83 ms late. They had seen of 196 and 208. The third was valid, with 187 and a median of 32.
It sent devices 779 KB for each edit: 446 KB of `run`, 282 KB of `presence` and 46 KB of `epoch`, though the workload asks for no change. Much of the wait may be 2,500 devices sharing the machine's cores with the nodes, so a fair figure needs a second machine.

## The figures of 0.4.0 that these replace

They are in the old lab's terms, and on separate machines. The working day's stalls were [the lab's own](bugs/lab-counts-an-absence-as-a-stall.md), so they are left out.

Unless a section says otherwise, the code is commit fbbb5a8. Each relay was one node on a four-core virtual machine, and ten more machines ran the devices,
as in [many machines](../docs/lab.md#many-machines). Between relays were five regions' round trips and 0.1% loss. Each cell has seeds 31, 32 and 33. Each seed had machines of its own, on which old and new ran in turn.
Processors differ between machines by up to a factor of two. CPU is summed over the node processes.

### A working day

`workloads/workday.toml` has 32,000 devices, 12,500 edits a second, gestures, cursors and three classes of link. *Before* is commit 0b1a214, which added the workload.

| | Target | Before | 0.4.0 |
|---|---|---|---|
| Relay CPU, µs an edit | A third | 382, 408, 374 | 298, 324, 290 |
| Whole relay machines with their network tunnels, cores | | 12.4, 13.1, 12.4 | 10.7, 11.3, 10.5 |
| Socket writes an edit | | 14.8 | 6.6 |
| Relays' memory, GiB | | 2.0 | 2.2 |
| Seen, all links | | 222, 250, 244 | 89, 197, 107 |
| Seen on wired links, a lone edit or a drag's first | 20 | 51, 101, 122 | 35, 51, 38 |
| Seen on wired links, the rest of a drag | 60 | 63, 92, 70 | 73, 77, 72 |
| Saved on wired links | 25 | 101, 106, 130 | 87, 103, 97 |
| A cursor's age on wired links | 120 | 104, 117, 129 | 119, 125, 124 |

CPU is down by 22%, and every target is missed. The journal has a [profile by cause](what-an-edit-costs.md), which puts the floor at about 90 µs.
Every run was valid. With seed 32, the lab found the same device without two saved edits at both commits. The lab of those commits [did not count](bugs/lab-counts-only-events.md) edits that arrive as a board closes. One run of that seed at d7cdcff7, which counts them, had no violation.

### A relay fails

`workloads/peak-slice.toml` gives five nodes a thirty-second of the peak, kills a relay, and brings it back to a storm of readers.
The devices of 0.3.0 were told their nearest relay, and those of 0.4.0 find it themselves. With seed 32, 0.3.0 collapsed before the kill and its run was void. The other runs were valid and had no violation.

| | Target | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Calm: relay CPU, µs an edit | Half | 265, void, 256 | 240, 291, 251 |
| Calm: seen | 20 | 35, void, 33 | 33, 49, 40 |
| Calm: saved | 25 | 64, void, 63 | 50, 83, 70 |
| The relay is killed: seen | | 2,212, void, 1,647 | 942, 1,442, 651 |
| The same: the longest stall, s | 1 | 3.1, void, 2.7 | 2.4, 4.1, 1.8 |
| While it is down: seen | | 151, void, 146 | 118, 135, 113 |
| The same, above the path through the nearest survivor | 30 | | 38, 133, 40 |
| The storm: seen | 20 more than while down | 234, void, 244 | 125, 150, 123 |
| The storm: until the last board is complete, s | | 5.6, void, 7.2 | 7.6, 16.8, 10.5 |

The storm meets its target, at the price of slower boards for the returning devices. The stall does not.
About 85 ms of the wait while a relay is down is [geometry](one-relay-down.md). The [audit](../audit/README.md#the-latest-result) gives the waits under other faults.
