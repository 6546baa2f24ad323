The run is valid, with 1 violations. Of their boards, 1 are late, 0 lost and 0 unread. It had 131712 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 119, 145, 156 (worker 21) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 10565 | 0.2, 14 | 12, 221 | 24, 140 | 383, 1229 | 889, 2703 | 2.4 | 11 |
| half | 24035 | 0.2, 2.7 | 13, 132 | 30, 134 | 406, 1262 | 946, 2785 | 3.5 | 13 |
| three_quarters | 36298 | 0.2, 2.7 | 15, 354 | 35, 167 | 412, 1270 | 942, 4981 | 4.5 | 15 |
| workday | 49626 | 0.2, 2.7 | 22, 157 | 46, 188 | 430, 1294 | 999, 5505 | 5.3 | 17 |
| burst | 50196 | 0.2, 2.7 | 22, 5439 | 44, 147 | 414, 1466 | 1384, 19661 | 5.3 | 17 |
| failover | 50308 | 0.2, 3.1 | 42, 473 | 101, 414 | 1401, 6095 | 1450, 6455 | 5.3 | 17 |
| relay_down | 53923 | 0.2, 3.0 | 29, 191 | 59, 182 | 457, 1368 | 1237, 5702 | 5.2 | 15 |
| restart | 51907 | 0.3, 14 | 36, 261 | 123, 348 | 492, 1376 | 1245, 5571 | 5.3 | 21 |
| storm | 51117 | 0.2, 3.7 | 27, 219 | 61, 299 | 393, 5898 | 1016, 5636 | 6.0 | 20 |
| recovered | 51055 | 0.2, 4.2 | 24, 191 | 48, 185 | 420, 1720 | 987, 5865 | 5.8 | 18 |
| silence | 50971 | 0.2, 3.8 | 35, 272 | 68, 406 | 1212, 5964 | 1270, 6717 | 5.7 | 16 |
| resumed | 51686 | 0.2, 10 | 41, 578 | 87, 496 | 471, 2392 | 1147, 6619 | 6.4 | 21 |
| slowed | 48033 | 0.2, 3.8 | 56, 6226 | 133, 12452 | 1147, 19005 | 2114, 34865 | 6.6 | 20 |
| slow | 51584 | 0.2, 11 | 44, 11600 | 102, 8061 | 1065, 23724 | 1303, 21627 | 6.9 | 21 |
| after_slow | 53191 | 0.2, 2.9 | 45, 688 | 100, 455 | 549, 3850 | 1155, 6390 | 6.9 | 22 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.2, 0.3, 0.4 (worker 34) | author_node at sao-paulo-3 |  |
| half | 0.2, 0.3, 0.8 (worker 4) | viewer_node at tokyo-0 through tokyo-1 |  |
| three_quarters | 0.3, 0.4, 0.6 (worker 18) | author_node at sao-paulo-3 through sao-paulo-0 |  |
| workday | 0.3, 0.4, 0.5 (worker 28) | author_node at sydney-0 |  |
| burst | 1.2, 1.9, 3.7 (worker 4) | viewer_node at sao-paulo-0 |  |
| failover | 0.5, 0.7, 1.7 (worker 32) | author_node at sao-paulo-2 |  |
| relay_down | 0.4, 0.6, 0.8 (worker 23) | author_node at frankfurt-1 through frankfurt-3 |  |
| restart | 0.4, 0.6, 1.0 (worker 34) | author_node at sydney-1 | 4.6, 8.0, 8.0 (washington-0) |
| storm | 0.3, 0.4, 2.0 (worker 4) | viewer_node at tokyo-0 through tokyo-1 |  |
| recovered | 1.3, 2.5, 4.9 (worker 13) | author_node at tokyo-1 through tokyo-3 |  |
| silence | 0.5, 0.8, 1.1 (worker 10) | author_node at washington-3 |  |
| resumed | 1.2, 1.2, 9.7 (worker 21) | author_node at sydney-3 through sydney-2 |  |
| slowed | 11, 18, 32 (worker 17) | author_node at sydney-3 |  |
| slow | 3.4, 3.9, 4.3 (worker 26) | author_node at sydney-3 through sydney-2 |  |
| after_slow | 0.4, 0.6, 0.7 (worker 30) | author_node at frankfurt-1 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 29, 34, 45 (tokyo-2) | 10, 12, 13 (tokyo-0) | 4.7, 9.4, 24 (sao-paulo-3) | 0.0, 0.0, 10 (sao-paulo-3) | 40, 60, 71 (sao-paulo-3) |
| half | 36, 43, 50 (sao-paulo-2) | 12, 14, 15 (sao-paulo-2) | 9.3, 14, 21 (sao-paulo-3) | 0.0, 0.0, 8.1 (sao-paulo-3) | 57, 69, 75 (tokyo-2) |
| three_quarters | 37, 47, 54 (sao-paulo-2) | 13, 14, 15 (sao-paulo-2) | 11, 17, 21 (sao-paulo-3) | 0.0, 0.0, 8.8 (sao-paulo-3) | 59, 76, 83 (sao-paulo-2) |
| workday | 42, 47, 53 (tokyo-2) | 14, 15, 15 (washington-2) | 18, 21, 23 (washington-1) | 0.0, 0.0, 11 (sao-paulo-3) | 73, 82, 86 (tokyo-2) |
| burst | 44, 50, 52 (sao-paulo-2) | 14, 15, 16 (tokyo-3) | 16, 18, 19 (tokyo-0) | 0.0, 0.0, 0.0 | 70, 80, 82 (tokyo-2) |
| failover | 48, 63, 65 (frankfurt-0) | 13, 15, 16 (tokyo-3) | 14, 21, 24 (frankfurt-1) | 0.0, 0.0, 0.2 (sao-paulo-2) | 76, 91, 98 (sao-paulo-2) |
| relay_down | 44, 51, 56 (sao-paulo-2) | 14, 15, 15 (tokyo-2) | 18, 23, 24 (sao-paulo-2) | 0.0, 0.0, 0.0 | 73, 82, 92 (sao-paulo-2) |
| restart | 52, 59, 61 (sao-paulo-3) | 14, 19, 23 (washington-2) | 16, 22, 24 (sydney-2) | 0.0, 1.4, 2.4 (tokyo-1) | 80, 90, 96 (sao-paulo-2) |
| storm | 47, 52, 56 (sao-paulo-2) | 14, 15, 15 (tokyo-2) | 19, 22, 25 (washington-0) | 0.0, 0.0, 0.0 | 77, 87, 90 (sao-paulo-2) |
| recovered | 44, 49, 58 (sao-paulo-2) | 14, 15, 16 (washington-2) | 17, 21, 23 (washington-0) | 0.0, 0.0, 0.0 | 73, 83, 90 (sao-paulo-2) |
| silence | 43, 58, 60 (sydney-1) | 13, 14, 14 (washington-0) | 17, 19, 23 (washington-0) | 0.0, 100, 100 (tokyo-1) | 74, 100, 100 (tokyo-1) |
| resumed | 49, 54, 57 (sydney-3) | 13, 14, 15 (washington-1) | 18, 22, 26 (sydney-1) | 0.0, 0.0, 136 (tokyo-3) | 78, 89, 217 (tokyo-3) |
| slowed | 50, 59, 64 (sao-paulo-2) | 13, 14, 16 (washington-1) | 16, 24, 26 (tokyo-3) | 0.0, 0.0, 60 (sydney-3) | 81, 94, 102 (sydney-3) |
| slow | 47, 59, 62 (sao-paulo-2) | 13, 14, 14 (frankfurt-1) | 17, 23, 27 (tokyo-3) | 0.0, 4.7, 58 (washington-0) | 84, 96, 99 (washington-0) |
| after_slow | 53, 62, 74 (sydney-3) | 13, 15, 16 (tokyo-2) | 16, 22, 29 (tokyo-1) | 0.0, 2.8, 16 (sao-paulo-3) | 82, 95, 100 (sydney-3) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 7.5 | 2.9 | 0.5 | 1.6, 2.8, 14 (sao-paulo-3) | 7.0, 72, 220 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12038, 13538, 13976 (sydney-1) |
| half | 9.1 | 3.7 | 0.5 | 2.2, 3.1, 12 (sao-paulo-3) | 14, 45, 188 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12004, 13212, 13775 (sydney-1) |
| three_quarters | 10 | 4.4 | 0.5 | 2.5, 3.8, 13 (sao-paulo-3) | 14, 48, 177 (sao-paulo-3) | 0.0, 0.0, 0.0 | 11943, 13040, 13591 (sydney-1) |
| workday | 11 | 5.2 | 0.6 | 3.6, 5.7, 15 (sao-paulo-3) | 14, 59, 171 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12102, 12983, 13330 (tokyo-1) |
| burst | 11 | 5.2 | 0.6 | 3.4, 4.2, 5.4 (tokyo-0) | 7.8, 19, 60 (frankfurt-3) | 0.0, 0.0, 0.0 | 12147, 13003, 13268 (tokyo-1) |
| failover | 12 | 5.1 | 0.4 | 4.5, 9.5, 21 (sao-paulo-2) | 6.5, 14, 25 (frankfurt-3) | 0.0, 0.0, 0.0 | 11745, 13390, 13420 (tokyo-1) |
| relay_down | 10.0 | 4.8 | 0.5 | 3.5, 4.9, 10 (sao-paulo-2) | 7.6, 26, 40 (frankfurt-3) | 0.0, 0.0, 0.0 | 12309, 13712, 13864 (frankfurt-1) |
| restart | 14 | 6.4 | 0.5 | 7.4, 13, 18 (washington-0) | 8.7, 70, 83 (tokyo-1) | 0.0, 0.0, 0.0 | 11842, 13579, 13879 (frankfurt-1) |
| storm | 13 | 6.1 | 0.6 | 4.0, 6.3, 8.4 (sao-paulo-2) | 10, 28, 42 (tokyo-1) | 0.0, 0.0, 0.0 | 13022, 14169, 15378 (washington-3) |
| recovered | 12 | 5.7 | 0.6 | 3.5, 5.3, 7.4 (sao-paulo-2) | 7.7, 28, 72 (tokyo-1) | 0.0, 0.0, 0.0 | 13005, 13558, 14403 (washington-3) |
| silence | 11 | 5.2 | 0.4 | 4.9, 8.6, 13 (tokyo-1) | 8.6, 27, 39 (frankfurt-3) | 0.0, 76, 85 (tokyo-3) | 13121, 14257, 14793 (washington-3) |
| resumed | 14 | 6.6 | 0.6 | 4.3, 31, 47 (tokyo-3) | 5.6, 29, 85 (tokyo-1) | 0.0, 0.9, 1.0 (tokyo-3) | 12877, 14188, 14812 (washington-1) |
| slowed | 13 | 6.2 | 0.4 | 4.6, 14, 123 (sydney-3) | 8.3, 35, 68 (tokyo-1) | 0.0, 0.0, 0.0 | 12905, 14098, 15091 (washington-1) |
| slow | 14 | 6.5 | 0.6 | 5.8, 14, 141 (washington-0) | 13, 31, 111 (tokyo-1) | 0.0, 0.0, 0.0 | 12924, 13693, 15033 (washington-3) |
| after_slow | 15 | 6.6 | 0.5 | 5.1, 13, 29 (sao-paulo-3) | 6.0, 42, 189 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12968, 13624, 15045 (washington-3) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_link 32%, author_device 23%, generator 23% | frankfurt-2 17%, sydney-0 1.1%, sao-paulo-2 0.6% | author_link 32%, author_device 23%, generator 23% |
| half | viewer_node 41%, author_node 15%, author_device 13% | frankfurt-0 11%, tokyo-0 9.8%, sydney-2 9.1% | author_device 13%, generator 12%, author_link 9.8% |
| three_quarters | generator 35%, author_node 25%, viewer_node 21% | tokyo-0 12%, sydney-0 9.4%, frankfurt-0 8.5% | generator 35%, author_device 13%, author_node at washington-0 through washington-3 5.3% |
| workday | author_node 42%, viewer_node 22%, generator 13% | sao-paulo-3 15%, sao-paulo-0 13%, tokyo-0 8.4% | author_node at sao-paulo-3 14%, generator 13%, author_link 10% |
| burst | viewer_node 70%, author_device 16%, viewer_key 5.1% | tokyo-0 29%, sao-paulo-0 18%, sydney-0 14% | viewer_node at tokyo-0 20%, author_device 16%, viewer_node at sao-paulo-0 14% |
| failover | author_device 44%, viewer_node 27%, author_moving 11% | washington-0 17%, frankfurt-0 14%, sao-paulo-0 10% | author_device 44%, author_moving at washington-0 11%, viewer_node at frankfurt-0 through frankfurt-2 9.0% |
| relay_down | detour 28%, viewer_node 26%, author_device 13% | frankfurt-0 16%, sao-paulo-0 12%, sao-paulo-1 9.8% | author_device 13%, author_link 11%, detour at sao-paulo-1 8.8% |
| restart | author_device 35%, detour 25%, author_node 16% | frankfurt-0 17%, frankfurt-1 12%, sao-paulo-0 6.8% | author_device 35%, author_node at frankfurt-0 14%, detour at frankfurt-1 9.9% |
| storm | detour 42%, author_node 16%, author_device 11% | frankfurt-0 16%, frankfurt-2 10%, sao-paulo-2 7.1% | author_device 11%, author_link 10%, detour at frankfurt-0 9.4% |
| recovered | author_node 40%, viewer_node 25%, author_device 14% | tokyo-0 14%, frankfurt-0 13%, sao-paulo-0 12% | author_device 14%, author_link 8.1%, generator 7.9% |
| silence | author_node 24%, author_device 20%, viewer_node 15% | sydney-1 15%, sydney-0 14%, tokyo-0 13% | author_device 20%, author_node at sydney-1 6.2%, author_node at tokyo-0 5.2% |
| resumed | viewer_node 42%, author_node 16%, author_device 15% | sydney-0 41%, frankfurt-0 8.9%, sao-paulo-0 8.7% | author_device 15%, viewer_node at sydney-0 through sydney-1 14%, generator 10% |
| slowed | viewer_moving 75%, viewer_node 11%, author_moving 11% | sydney-3 83%, tokyo-3 17% | viewer_moving at sydney-3 72%, viewer_node at tokyo-3 11%, author_moving at sydney-3 through sydney-0 5.4% |
| slow | viewer_moving 43%, viewer_node 30%, author_device 20% | washington-0 50%, tokyo-3 23%, sydney-3 3.2% | viewer_moving at washington-0 35%, author_device 20%, viewer_node at tokyo-3 16% |
| after_slow | viewer_node 71%, author_node 14%, author_device 11% | sydney-3 48%, washington-0 24%, tokyo-0 6.1% | viewer_node at sydney-3 47%, viewer_node at washington-0 16%, author_device 11% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 31 of 36 | 50, 255, 561 (worker 4) | 2.2, 3.9, 365 (worker 4) | 15, 20, 67 (worker 3) |
| half | 32 of 36 | 59, 161, 614 (worker 4) | 2.4, 6.4, 248 (worker 4) | 24, 30, 63 (worker 3) |
| three_quarters | 32 of 36 | 68, 228, 872 (worker 4) | 3.1, 9.1, 504 (worker 4) | 30, 37, 74 (worker 4) |
| workday | 32 of 36 | 100, 132, 762 (worker 4) | 5.5, 19, 225 (worker 4) | 36, 44, 72 (worker 3) |
| burst | 32 of 36 | 72, 111, 12714 (worker 4) | 4.3, 18, 823 (worker 4) | 36, 44, 80 (worker 4) |
| failover | 32 of 36 | 220, 1335, 2179 (worker 29) | 8.4, 47, 135 (worker 4) | 37, 46, 71 (worker 4) |
| relay_down | 32 of 36 | 159, 193, 1008 (worker 4) | 6.0, 19, 200 (worker 4) | 36, 45, 77 (worker 4) |
| restart | 31 of 36 | 199, 281, 1024 (worker 4) | 5.4, 15, 29 (worker 12) | 35, 46, 80 (worker 3) |
| storm | 32 of 36 | 169, 254, 741 (worker 4) | 7.5, 25, 268 (worker 4) | 37, 49, 72 (worker 4) |
| recovered | 32 of 36 | 86, 148, 1933 (worker 4) | 7.3, 28, 352 (worker 4) | 38, 48, 77 (worker 4) |
| silence | 32 of 36 | 233, 1073, 1901 (worker 11) | 7.9, 32, 65 (worker 29) | 38, 47, 75 (worker 4) |
| resumed | 32 of 36 | 283, 434, 2392 (worker 4) | 7.2, 63, 436 (worker 4) | 39, 50, 80 (worker 4) |
| slowed | 32 of 36 | 1073, 8454, 19399 (worker 35) | 21, 64, 155 (worker 12) | 41, 48, 82 (worker 4) |
| slow | 32 of 36 | 9044, 18350, 23462 (worker 30) | 8.6, 68, 330 (worker 4) | 40, 50, 69 (worker 4) |
| after_slow | 32 of 36 | 338, 1860, 3113 (worker 15) | 8.3, 41, 504 (worker 4) | 43, 51, 78 (worker 4) |
