# The figures of 0.6, beside 0.5

**Calm edits and a silent relay's wait take half the time or less. A killed relay gains nothing, the slowest changes are slower, and CPU rose.**

*Old* is 546984e0 and *new* is 6d6ce2cc. They ran in turn, old first, with random seeds and no warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The second and third pairs had another such machine, and release builds without debug information.
The new commit lacks two later repairs: it can download a board twice (3da6f067), and its lab's light guests skip their snapshot (9c43f767). Waits are in ms, and are the excess at p99 unless a row says otherwise.

No run was void. **Seed 89831341 broke `saved_is_delivered`:** "device 300 lacks 2 saved edits of device 9, from number 0", in a large team. That is the pattern of the lab's fault, but we did not trace this run or repeat it on the repaired lab.

## `peak-slice --time-scale 0.4`, and with `--pause-for-kill`

| | Kill, old | Kill, new | Pause, old | Pause, new |
|---|---|---|---|---|
| Seeds, less 89,000,000 | 462937, 777765, 826216 | 924326, 831341, 737203 | 334061, 966957, 948123 | 808844, 64637, 616450 |
| Waiting for the host's processors, s | 53, 20, 4 | 41, 154, 3 | 77, 198, 1 | 1, 22, 2 |
| Calm: seen | 22.7, 20.6, 20.5 | 10.7, 13.3, 8.6 | 20.2, 22.5, 20.5 | 7.9, 9.2, 9.1 |
| Saved | 40.7, 35.8, 35.1 | 30.6, 37.9, 25.2 | 35.1, 40.2, 36.6 | 24.6, 26.9, 25.1 |
| `commit_ms`, whole | 1188, 983, 967 | 2327, 2654, 2073 | 1040, 1655, 995 | 991, 2540, 2392 |
| CPU, µs an edit | 357, 330, 332 | 374, 417, 371 | 321, 367, 310 | 303, 388, 352 |
| Memory, MiB | 3263, 3175, 2412 | 2661, 2748, 2682 | 2818, 2942, 3161 | 2880, 2696, 2704 |
| Moves | 27, 49, 19 | 18, 11, 48 | 5, 1, 1 | 38, 113, 4 |
| Dials, thousands | 22, 22, 22 | 5.3, 6.4, 4.2 | 22, 22, 21 | 4.4, 4.2, 7.5 |
| After the fault: seen in 4 s | 502, 328, 473 | 358, 500, 403 | 950, 1004, 963 | 395, 438, 385 |
| Seen in 10 s | 305, 128, 177 | 313, 391, 276 | 668, 791, 807 | 204, 344, 243 |
| The longest stall in 10 s | 1062, 758, 1007 | 1226, 999, 1048 | 2067, 2252, 2660 | 971, 911, 930 |
| The busiest thread in 4 s, % | 94, 95, 95 | 87, 92, 95 | 87, 92, 89 | 78, 94, 79 |
| After the return: `commit_ms` in 10 s | 1303, 1303, 1614 | 3179, 2605, 1540 | 1245, 1286, 1270 | 2540, 1262, 2654 |
| The storm's slowest board | 2966, 2605, 2261 | 4096, 6226, 2572 | 1466, 2654, 1704 | 1483, 1499, 1409 |

No calm phase or storm had a warning of a silent relay, so there were no false alarms in them.

## `workday-faults --nodes 1`, without the phases after `relay_silent`

There was time for one pair only. The old run is close to [that commit's earlier runs](figures-of-0.5.md), though its saved and bytes are higher.

| | Old, seed 89961527 | New, seed 89352439 |
|---|---|---|
| Calm: seen; first edits on wired links; saved | 56; 20; 80 | 45; 8; 63 |
| CPU, µs an edit | 280 | **406** |
| Memory, KiB a device | 83 | 90 |
| Bytes an edit to devices; of those, cursors | 4222; 2750 | 2399; 988 |
| Bytes an edit on trunks | 1808 | 1632 |
| After the pause: seen in 4 s; in 10 s | 3850; 3998 | 569; 235 |
| The longest stall: wired; all links | 6880; 9654 | 945; 1621 |
| Seen in the 10 s after the return | 138 | 183 |

CPU rose far less in `peak-slice`, which has no cursors, so our guess is the cursors' patches. Nothing was profiled.

The targets for calm waits were set in the older lab's terms, as 10 and 25 for `peak-slice` and 60 for `workday`. At the same ratio to 0.5.0 they are about 8, 23 and at most 35.
We did not run `burst`, `storm`, `all-hands`, `companies`, four nodes a relay or the other faults.
