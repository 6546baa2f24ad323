The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 7843 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 20, 75, 75 (worker 3) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 31 | 0.2, 1.4 | 11, 161 |  | 424, 1114 |  |  | 2.0 | 11 |
| half | 72 | 0.3, 1.9 | 28, 221 | 98, 205 | 537, 4129 | 963, 1049 | 963, 1049 | 3.4 | 13 |
| three_quarters | 99 | 0.2, 2.9 | 37, 194 | 67, 89 | 586, 1769 | 766, 1044 | 766, 1044 | 4.2 | 15 |
| workday | 143 | 0.2, 3.7 | 40, 241 | 50, 315 | 602, 6226 | 918, 1982 | 918, 1982 | 5.3 | 17 |
| burst | 145 | 0.2, 52 | 58, 7504 | 120, 4030 | 606, 2753 | 6226, 20578 | 6226, 20578 | 5.5 | 18 |
| failover | 164 | 0.2, 3.5 | 104, 1188 | 102, 1262 | 1303, 88605 | 2900, 3834 | 2900, 3834 | 5.5 | 18 |
| relay_down | 3230 | 0.2, 7.2 | 86, 1696 | 106, 766 | 725, 51905 | 1012, 3178 | 1012, 3178 | 5.5 | 16 |
| restart | 542 | 0.2, 3.9 | 75, 1466 | 75, 358 | 541, 7406 |  |  | 5.8 | 22 |
| storm | 149 | 0.2, 52 | 57, 668 | 82, 379 | 1130, 7799 | 942, 1720 | 942, 1720 | 6.4 | 21 |
| recovered | 107 | 0.1, 10 | 38, 541 | 43, 102 | 401, 1343 | 864, 1524 | 864, 1524 | 5.9 | 19 |
| silence | 117 | 0.2, 10 | 100, 1122 | 89, 1130 | 2556, 15532 | 1917, 9765 | 1917, 9765 | 5.5 | 16 |
| resumed | 127 | 0.2, 3.1 | 98, 549 | 103, 224 | 741, 3555 | 1163, 1565 | 1163, 1565 | 6.5 | 23 |
| slowed | 155 | 0.3, 10 | 89, 1352 | 213, 291 | 1794, 2040 |  |  | 6.2 | 20 |
| slow | 125 | 0.2, 3.2 | 80, 705 | 222, 717 | 782, 2654 | 1114, 1204 | 1114, 1204 | 6.4 | 20 |
| after_slow | 124 | 0.2, 3.5 | 95, 438 | 196, 819 | 508, 5538 | 1262, 1409 | 1262, 1409 | 6.4 | 20 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.2, 0.5, 0.5 (worker 0) | author_node at sao-paulo-3 |  |
| half | 0.2, 0.2, 0.2 (worker 4) | viewer_node at sao-paulo-1 through sao-paulo-3 |  |
| three_quarters | 0.2, 0.3, 0.3 (worker 0) | author_node at sao-paulo-3 |  |
| workday | 0.8, 1.7, 1.7 (worker 2) | author_node at sao-paulo-3 |  |
| burst | 0.7, 6.4, 6.4 (worker 4) | author_moving at washington-1 through washington-0 |  |
| failover | 1.0, 1.5, 1.5 (worker 2) | author_node at sao-paulo-3 |  |
| relay_down | 0.9, 2.3, 2.3 (worker 6) | author_node at frankfurt-0 |  |
| restart | 0.4, 3.3, 3.3 (worker 4) | viewer_moving at frankfurt-1 through frankfurt-0 | 5.1, 31, 31 (washington-3) |
| storm | 0.1, 0.3, 0.3 (worker 2) | author_node at frankfurt-3 |  |
| recovered | 0.4, 2.1, 2.1 (worker 4) | author_node at tokyo-1 |  |
| silence | 0.5, 2.6, 2.6 (worker 3) | viewer_node at sydney-2 through sydney-1 |  |
| resumed | 0.4, 1.2, 1.2 (worker 3) | author_node at sydney-2 through sydney-3 |  |
| slowed | 1.5, 2.7, 2.7 (worker 4) | author_node at sydney-1 through sydney-3 |  |
| slow | 0.2, 0.5, 0.5 (worker 0) | author_node at frankfurt-0 |  |
| after_slow | 0.4, 0.5, 0.5 (worker 2) | author_node at tokyo-3 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 29, 34, 38 (sydney-3) | 9.4, 12, 14 (sydney-2) | 4.9, 20, 22 (frankfurt-0) | 0.0, 3.8, 15 (sao-paulo-3) | 44, 66, 76 (sao-paulo-3) |
| half | 34, 39, 43 (frankfurt-1) | 13, 14, 14 (sydney-3) | 11, 18, 25 (sao-paulo-3) | 0.0, 0.2, 20 (sao-paulo-3) | 57, 67, 86 (sao-paulo-3) |
| three_quarters | 36, 41, 43 (frankfurt-1) | 13, 14, 16 (sydney-2) | 14, 24, 26 (sydney-2) | 0.0, 7.2, 13 (sao-paulo-2) | 61, 81, 83 (sydney-2) |
| workday | 39, 43, 47 (washington-0) | 13, 14, 15 (sydney-2) | 18, 26, 29 (sao-paulo-3) | 0.0, 4.9, 10 (sao-paulo-3) | 70, 82, 88 (sao-paulo-3) |
| burst | 41, 46, 48 (sao-paulo-1) | 13, 14, 16 (sydney-2) | 17, 27, 36 (sao-paulo-3) | 0.0, 5.1, 12 (washington-3) | 73, 85, 97 (sao-paulo-3) |
| failover | 43, 57, 71 (sao-paulo-1) | 13, 15, 15 (sao-paulo-2) | 17, 29, 38 (sao-paulo-3) | 0.0, 2.5, 7.8 (sao-paulo-3) | 82, 96, 99 (sao-paulo-3) |
| relay_down | 42, 51, 55 (frankfurt-1) | 13, 14, 16 (sydney-2) | 21, 31, 37 (frankfurt-3) | 0.0, 7.3, 7.8 (sao-paulo-3) | 78, 95, 95 (frankfurt-3) |
| restart | 48, 59, 65 (sao-paulo-1) | 13, 18, 20 (washington-3) | 18, 31, 37 (sao-paulo-3) | 0.0, 3.6, 12 (frankfurt-0) | 84, 94, 98 (sao-paulo-3) |
| storm | 44, 49, 54 (washington-1) | 13, 14, 16 (sydney-2) | 23, 28, 35 (washington-0) | 0.0, 3.3, 18 (sao-paulo-3) | 81, 91, 96 (washington-0) |
| recovered | 44, 48, 51 (washington-0) | 13, 14, 17 (sydney-2) | 21, 25, 29 (sydney-2) | 0.0, 1.2, 20 (sao-paulo-3) | 76, 87, 90 (sao-paulo-3) |
| silence | 42, 51, 61 (sydney-3) | 12, 13, 16 (sydney-2) | 19, 27, 37 (sydney-2) | 0.0, 25, 100 (tokyo-2) | 82, 98, 100 (tokyo-3) |
| resumed | 47, 54, 58 (washington-2) | 12, 13, 17 (sydney-2) | 22, 32, 36 (frankfurt-0) | 0.0, 5.0, 23 (sao-paulo-3) | 84, 95, 97 (sydney-2) |
| slowed | 47, 56, 63 (frankfurt-0) | 12, 14, 15 (sao-paulo-2) | 20, 26, 41 (washington-3) | 0.0, 21, 66 (washington-0) | 84, 98, 107 (washington-0) |
| slow | 47, 52, 56 (tokyo-2) | 12, 13, 14 (sydney-2) | 21, 29, 36 (frankfurt-0) | 0.0, 18, 42 (washington-0) | 83, 94, 98 (frankfurt-0) |
| after_slow | 44, 48, 52 (frankfurt-0) | 11, 14, 16 (sydney-2) | 21, 30, 40 (washington-3) | 0.0, 11, 26 (sao-paulo-3) | 75, 94, 99 (frankfurt-0) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 7.5 | 2.6 | 0.5 | 1.9, 9.1, 24 (sao-paulo-3) | 12, 159, 249 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12007, 12775, 13861 (sao-paulo-3) |
| half | 9.1 | 3.8 | 0.5 | 2.9, 4.9, 42 (sao-paulo-3) | 22, 100, 253 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12004, 12619, 13165 (sydney-1) |
| three_quarters | 9.8 | 4.4 | 0.5 | 3.0, 10.0, 15 (sao-paulo-2) | 31, 137, 201 (sao-paulo-2) | 0.0, 0.0, 0.0 | 12081, 12778, 12968 (sydney-1) |
| workday | 11 | 5.2 | 0.5 | 4.0, 8.2, 19 (sao-paulo-3) | 26, 112, 176 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12253, 12960, 13010 (washington-1) |
| burst | 12 | 5.8 | 0.5 | 3.8, 11, 43 (sao-paulo-3) | 33, 131, 184 (washington-3) | 0.0, 0.0, 44 (sao-paulo-3) | 12135, 12959, 13065 (frankfurt-3) |
| failover | 12 | 5.7 | 0.3 | 6.4, 21, 58 (sao-paulo-3) | 16, 88, 159 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12271, 13510, 15360 (tokyo-1) |
| relay_down | 11 | 5.3 | 0.4 | 4.7, 17, 23 (frankfurt-0) | 19, 132, 136 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12860, 15462, 16345 (frankfurt-3) |
| restart | 15 | 7.2 | 0.4 | 9.6, 18, 199 (frankfurt-0) | 8.0, 105, 201 (frankfurt-0) | 0.0, 0.0, 280 (washington-1) | 12660, 14499, 16322 (frankfurt-3) |
| storm | 14 | 6.8 | 0.5 | 6.2, 11, 35 (sao-paulo-3) | 22, 100, 210 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12531, 14915, 16483 (washington-3) |
| recovered | 13 | 6.1 | 0.5 | 4.7, 8.1, 27 (sao-paulo-3) | 25, 77, 234 (sao-paulo-3) | 0.0, 0.0, 0.0 | 13147, 14382, 16139 (washington-3) |
| silence | 11 | 5.4 | 0.4 | 4.9, 87, 2867 (tokyo-3) | 14, 92, 247 (sao-paulo-3) | 0.0, 67, 77 (tokyo-1) | 13359, 15467, 16385 (washington-3) |
| resumed | 15 | 7.2 | 0.5 | 6.5, 27, 68 (sao-paulo-3) | 23, 105, 237 (sao-paulo-3) | 0.0, 0.5, 0.8 (tokyo-0) | 12946, 15706, 16614 (washington-3) |
| slowed | 14 | 6.3 | 0.4 | 4.8, 29, 248 (washington-0) | 21, 89, 239 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12928, 15893, 16614 (washington-3) |
| slow | 14 | 6.4 | 0.5 | 6.3, 33, 82 (frankfurt-0) | 17, 105, 219 (sao-paulo-3) | 0.0, 0.0, 0.0 | 13255, 15607, 16377 (washington-3) |
| after_slow | 13 | 6.2 | 0.4 | 4.5, 27, 39 (sao-paulo-3) | 15, 173, 254 (sao-paulo-3) | 0.0, 0.0, 0.0 | 13351, 15403, 16398 (washington-3) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | viewer_node 93%, viewer_link 3.8%, author_node 3.5% | sao-paulo-3 73%, sao-paulo-2 11%, sydney-3 7.7% | viewer_node at sao-paulo-3 73%, viewer_node at sao-paulo-2 11%, viewer_node at sydney-3 7.7% |
| half | viewer_node 63%, viewer_key 23%, author_node 11% | sao-paulo-2 52%, sao-paulo-1 24%, tokyo-2 7.5% | viewer_node at sao-paulo-2 through sao-paulo-3 31%, viewer_node at sao-paulo-1 through sao-paulo-3 22%, viewer_key at sao-paulo-2 through sao-paulo-3 21% |
| three_quarters | viewer_node 55%, author_node 43%, viewer_moving 1.8% | sydney-2 35%, sao-paulo-3 34%, sao-paulo-1 16% | author_node at sydney-2 through sydney-1 35%, viewer_node at sao-paulo-3 34%, viewer_node at sao-paulo-1 through sao-paulo-3 10% |
| workday | viewer_node 44%, author_node 35%, author_link 12% | washington-3 18%, sao-paulo-1 15%, sao-paulo-3 13% | viewer_node at washington-3 17%, author_link 12%, author_node at washington-1 through washington-3 10.0% |
| burst | viewer_node 66%, viewer_key 28%, author_device 5.8% | sao-paulo-1 72%, tokyo-1 13%, washington-1 5.2% | viewer_node at sao-paulo-1 through sao-paulo-3 46%, viewer_key at sao-paulo-1 12%, viewer_node at sao-paulo-1 12% |
| failover | viewer_node 53%, author_node 28%, viewer_moving 15% | frankfurt-1 35%, sao-paulo-1 30%, washington-1 15% | viewer_node at sao-paulo-1 through sao-paulo-3 26%, viewer_moving at washington-1 15%, author_node at frankfurt-1 through frankfurt-3 14% |
| relay_down | author_node 48%, viewer_moving 22%, viewer_node 16% | frankfurt-3 68%, frankfurt-1 19%, tokyo-1 5.9% | author_node at frankfurt-3 48%, viewer_moving at frankfurt-1 through frankfurt-0 14%, viewer_node at frankfurt-3 9.7% |
| restart | viewer_node 45%, author_node 37%, viewer_moving 18% | sao-paulo-1 50%, frankfurt-1 46%, frankfurt-2 3.6% | author_node at sao-paulo-1 through sao-paulo-3 22%, viewer_node at frankfurt-1 19%, viewer_moving at frankfurt-1 through frankfurt-0 18% |
| storm | viewer_node 49%, author_node 28%, viewer_moving 18% | sao-paulo-1 33%, sao-paulo-2 25%, frankfurt-2 12% | author_node at sao-paulo-1 through sao-paulo-0 20%, viewer_moving at sao-paulo-2 through sao-paulo-0 15%, viewer_node at sao-paulo-2 through sao-paulo-0 11% |
| recovered | author_node 45%, author_device 35%, viewer_node 17% | tokyo-1 25%, sao-paulo-1 15%, sydney-1 12% | author_device 35%, author_node at tokyo-1 through tokyo-0 18%, author_node at sao-paulo-1 8.8% |
| silence | author_device 38%, viewer_key 27%, author_node 16% | sydney-1 37%, sydney-2 11%, tokyo-1 7.2% | author_device 38%, viewer_key at sydney-1 through sydney-0 16%, viewer_key at sydney-1 10% |
| resumed | viewer_node 54%, author_node 31%, viewer_moving 15% | sydney-2 44%, sao-paulo-3 24%, sao-paulo-2 6.2% | viewer_node at sao-paulo-3 24%, author_node at sydney-2 22%, viewer_moving at sydney-2 9.8% |
| slowed | viewer_moving 50%, viewer_node 25%, author_node 25% | sydney-1 46%, washington-2 29%, sydney-3 17% | viewer_moving at washington-2 through washington-0 29%, author_node at sydney-1 through sydney-3 25%, viewer_node at sydney-3 17% |
| slow | viewer_node 33%, viewer_moving 31%, author_node 25% | frankfurt-1 30%, frankfurt-2 21%, sydney-3 17% | viewer_node at frankfurt-2 through frankfurt-0 21%, author_node at frankfurt-1 through frankfurt-0 19%, viewer_moving at sydney-3 17% |
| after_slow | author_device 69%, viewer_node 16%, viewer_key 6.1% | washington-2 15%, sao-paulo-2 6.3%, washington-1 2.6% | author_device 69%, viewer_node at washington-2 through washington-3 9.2%, viewer_key at washington-2 through washington-3 6.1% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 4 of 8 | 52, 276, 276 (worker 1) | 0.9, 2.1, 2.1 (worker 0) | 5.2, 13, 13 (worker 2) |
| half | 4 of 8 | 206, 385, 385 (worker 3) | 1.9, 5.6, 5.6 (worker 3) | 16, 29, 29 (worker 3) |
| three_quarters | 4 of 8 | 171, 279, 279 (worker 1) | 2.4, 5.2, 5.2 (worker 3) | 17, 26, 26 (worker 1) |
| workday | 4 of 8 | 233, 272, 272 (worker 1) | 2.6, 4.5, 4.5 (worker 3) | 25, 34, 34 (worker 3) |
| burst | 4 of 8 | 360, 10486, 10486 (worker 4) | 2.6, 1081, 1081 (worker 4) | 23, 71, 71 (worker 4) |
| failover | 4 of 8 | 469, 3129, 3129 (worker 4) | 2.6, 29, 29 (worker 4) | 27, 68, 68 (worker 4) |
| relay_down | 4 of 8 | 831, 2015, 2015 (worker 1) | 3.9, 340, 340 (worker 4) | 30, 71, 71 (worker 4) |
| restart | 4 of 8 | 297, 2073, 2073 (worker 4) | 2.1, 340, 340 (worker 4) | 27, 64, 64 (worker 4) |
| storm | 4 of 8 | 336, 942, 942 (worker 4) | 2.9, 146, 146 (worker 4) | 28, 66, 66 (worker 4) |
| recovered | 4 of 8 | 176, 766, 766 (worker 4) | 2.5, 129, 129 (worker 4) | 20, 41, 41 (worker 0) |
| silence | 4 of 8 | 958, 3162, 3162 (worker 4) | 2.5, 173, 173 (worker 4) | 26, 58, 58 (worker 4) |
| resumed | 4 of 8 | 453, 602, 602 (worker 1) | 2.4, 4.1, 4.1 (worker 0) | 22, 36, 36 (worker 0) |
| slowed | 4 of 8 | 1057, 2359, 2359 (worker 3) | 1.9, 2.8, 2.8 (worker 4) | 22, 38, 38 (worker 1) |
| slow | 4 of 8 | 688, 856, 856 (worker 4) | 2.4, 5.3, 5.3 (worker 3) | 25, 37, 37 (worker 0) |
| after_slow | 4 of 8 | 283, 799, 799 (worker 3) | 2.2, 3.7, 3.7 (worker 3) | 27, 51, 51 (worker 3) |
