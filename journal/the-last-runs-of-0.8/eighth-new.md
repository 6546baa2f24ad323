The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 131652 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 112, 147, 161 (worker 4) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 10596 | 0.2, 10.0 | 30, 242 | 94, 385 | 432, 1286 | 770, 1802 | 770, 1802 | 2.1 | 9.9 |
| half | 23949 | 0.2, 6.7 | 35, 438 | 69, 537 | 473, 1384 | 811, 2851 | 811, 2851 | 3.2 | 11 |
| three_quarters | 36729 | 0.2, 5.5 | 35, 532 | 72, 676 | 502, 1475 | 897, 3015 | 897, 3015 | 4.3 | 12 |
| workday | 49897 | 0.2, 10 | 46, 885 | 129, 905 | 565, 1876 | 999, 3883 | 999, 3916 | 5.3 | 14 |
| burst | 50861 | 0.2, 7.6 | 61, 4915 | 146, 1036 | 610, 2277 | 1663, 18612 | 1663, 18743 | 5.5 | 16 |
| failover | 50806 | 0.2, 8.2 | 68, 803 | 162, 1155 | 1262, 4325 | 1327, 6029 | 1327, 6029 | 5.7 | 14 |
| relay_down | 53731 | 0.2, 4.8 | 57, 623 | 143, 733 | 631, 1819 | 1171, 4391 | 1171, 4489 | 5.5 | 13 |
| restart | 50232 | 0.2, 15 | 92, 1139 | 217, 1278 | 610, 3457 | 1196, 4522 | 1196, 4522 | 5.6 | 19 |
| storm | 50989 | 0.2, 5.7 | 68, 1196 | 173, 1417 | 639, 9503 | 1139, 5439 | 1139, 5669 | 6.2 | 17 |
| recovered | 50649 | 0.2, 5.8 | 66, 1294 | 185, 1942 | 618, 4358 | 1044, 6324 | 1044, 8585 | 6.0 | 17 |
| silence | 50971 | 0.2, 7.0 | 90, 4588 | 186, 3375 | 1106, 5538 | 1597, 13697 | 1597, 15008 | 6.2 | 15 |
| resumed | 51428 | 0.2, 7.6 | 111, 1081 | 233, 1196 | 598, 2294 | 1327, 6357 | 1327, 6357 | 7.0 | 20 |
| slowed | 49973 | 0.2, 10.0 | 172, 1212 | 348, 1901 | 840, 2998 | 1491, 5636 | 1491, 5636 | 6.2 | 18 |
| slow | 51347 | 0.2, 8.1 | 93, 2228 | 236, 2310 | 803, 7307 | 1401, 12780 | 1401, 13238 | 6.5 | 18 |
| after_slow | 51809 | 0.2, 11 | 73, 1712 | 187, 1819 | 528, 2818 | 1032, 9699 | 1032, 9699 | 7.0 | 19 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.3, 0.4, 0.5 (worker 22) | author_node at frankfurt-1 |  |
| half | 0.7, 0.8, 0.8 (worker 16) | author_node at frankfurt-0 |  |
| three_quarters | 0.3, 0.5, 0.9 (worker 16) | author_node at sao-paulo-0 |  |
| workday | 0.6, 0.7, 1.4 (worker 8) | author_node at sydney-3 |  |
| burst | 1.8, 2.5, 4.9 (worker 8) | author_node at washington-0 |  |
| failover | 0.6, 0.8, 1.2 (worker 8) | author_node at frankfurt-0 |  |
| relay_down | 0.7, 0.8, 1.4 (worker 8) | author_node at frankfurt-0 |  |
| restart | 0.7, 0.9, 2.4 (worker 8) | author_node at frankfurt-0 | 6.8, 18, 18 (washington-1) |
| storm | 0.8, 1.1, 2.2 (worker 8) | author_node at frankfurt-1 |  |
| recovered | 8.1, 9.9, 16 (worker 8) | author_node at tokyo-1 |  |
| silence | 0.7, 1.9, 7.4 (worker 8) | viewer_node at tokyo-3 |  |
| resumed | 1.3, 1.6, 2.8 (worker 8) | author_node at washington-0 |  |
| slowed | 1.9, 3.0, 4.0 (worker 16) | author_node at washington-0 |  |
| slow | 1.3, 2.4, 4.7 (worker 8) | author_node at washington-0 |  |
| after_slow | 0.8, 1.0, 7.8 (worker 8) | author_node at frankfurt-0 through frankfurt-2 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 22, 24, 28 (frankfurt-1) | 10, 13, 13 (frankfurt-1) | 4.4, 17, 27 (washington-3) | 0.0, 10, 13 (frankfurt-0) | 36, 64, 70 (washington-3) |
| half | 24, 26, 33 (frankfurt-1) | 11, 13, 14 (washington-2) | 6.2, 17, 20 (frankfurt-0) | 0.0, 7.6, 17 (frankfurt-0) | 40, 64, 73 (frankfurt-0) |
| three_quarters | 28, 30, 33 (tokyo-0) | 12, 14, 15 (washington-2) | 8.6, 19, 25 (frankfurt-0) | 0.0, 6.5, 19 (frankfurt-0) | 46, 64, 85 (frankfurt-0) |
| workday | 32, 35, 40 (frankfurt-1) | 12, 14, 14 (washington-2) | 13, 21, 28 (washington-1) | 0.0, 10, 18 (washington-1) | 57, 74, 91 (washington-1) |
| burst | 36, 42, 47 (sao-paulo-1) | 13, 15, 16 (washington-2) | 17, 24, 26 (frankfurt-0) | 0.5, 9.5, 22 (washington-1) | 68, 90, 93 (frankfurt-1) |
| failover | 36, 50, 56 (frankfurt-1) | 12, 14, 15 (frankfurt-2) | 14, 25, 28 (frankfurt-3) | 0.0, 3.4, 8.3 (tokyo-2) | 65, 92, 97 (frankfurt-1) |
| relay_down | 35, 43, 45 (frankfurt-1) | 13, 14, 15 (frankfurt-3) | 16, 30, 30 (frankfurt-1) | 0.0, 9.5, 13 (frankfurt-0) | 63, 89, 93 (frankfurt-1) |
| restart | 38, 48, 53 (washington-2) | 15, 21, 25 (washington-0) | 18, 27, 29 (frankfurt-1) | 0.0, 10, 13 (frankfurt-0) | 71, 88, 94 (frankfurt-1) |
| storm | 37, 46, 52 (frankfurt-1) | 12, 14, 16 (frankfurt-3) | 19, 26, 31 (frankfurt-1) | 0.0, 15, 22 (washington-3) | 73, 87, 98 (frankfurt-1) |
| recovered | 35, 43, 49 (frankfurt-1) | 13, 14, 15 (frankfurt-3) | 18, 26, 34 (frankfurt-1) | 0.0, 14, 22 (washington-3) | 70, 83, 95 (frankfurt-1) |
| silence | 36, 45, 48 (sydney-0) | 12, 14, 15 (frankfurt-2) | 17, 31, 36 (sydney-1) | 0.0, 100, 100 (tokyo-3) | 78, 100, 100 (tokyo-3) |
| resumed | 40, 47, 49 (sydney-1) | 13, 15, 15 (sydney-1) | 19, 28, 29 (washington-1) | 0.0, 12, 17 (washington-3) | 75, 92, 95 (washington-3) |
| slowed | 40, 44, 56 (frankfurt-1) | 13, 14, 15 (washington-3) | 18, 34, 35 (washington-3) | 1.9, 22, 56 (washington-0) | 78, 96, 98 (washington-3) |
| slow | 40, 45, 51 (frankfurt-1) | 13, 14, 15 (tokyo-3) | 18, 26, 30 (frankfurt-0) | 0.4, 15, 64 (washington-0) | 73, 93, 99 (washington-0) |
| after_slow | 40, 45, 64 (sao-paulo-0) | 12, 16, 17 (washington-3) | 16, 28, 35 (frankfurt-0) | 0.0, 7.1, 8.8 (washington-3) | 69, 92, 95 (washington-3) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 6.4 | 3.0 | 0.4 | 3.0, 19, 21 (frankfurt-0) | 66, 239, 246 (tokyo-2) | 0.0, 0.0, 0.0 | 11899, 13214, 15451 (washington-3) |
| half | 6.5 | 3.6 | 0.4 | 3.0, 12, 26 (frankfurt-0) | 62, 197, 237 (frankfurt-0) | 0.0, 0.0, 0.0 | 12014, 13015, 14072 (washington-3) |
| three_quarters | 7.3 | 4.3 | 0.4 | 3.4, 13, 37 (frankfurt-0) | 24, 188, 242 (frankfurt-0) | 0.0, 0.0, 0.0 | 12419, 12970, 13051 (washington-3) |
| workday | 8.5 | 5.2 | 0.4 | 5.8, 15, 35 (washington-1) | 32, 189, 220 (washington-1) | 0.0, 0.0, 0.0 | 12455, 13072, 13209 (washington-0) |
| burst | 9.7 | 5.8 | 0.4 | 7.6, 23, 39 (washington-1) | 74, 165, 237 (washington-1) | 0.0, 0.0, 0.0 | 12412, 13080, 14116 (sao-paulo-1) |
| failover | 9.0 | 5.2 | 0.3 | 6.1, 16, 35 (frankfurt-1) | 32, 113, 170 (tokyo-2) | 0.0, 0.0, 0.0 | 11735, 14109, 14610 (sao-paulo-1) |
| relay_down | 7.7 | 5.1 | 0.4 | 6.4, 19, 25 (frankfurt-0) | 48, 182, 192 (frankfurt-0) | 0.0, 0.0, 0.0 | 12597, 15397, 16278 (sao-paulo-0) |
| restart | 11 | 7.2 | 0.4 | 9.7, 25, 126 (washington-1) | 44, 190, 225 (washington-1) | 0.0, 0.0, 192 (washington-3) | 12428, 14079, 16220 (sao-paulo-0) |
| storm | 11 | 6.5 | 0.4 | 6.7, 28, 38 (washington-3) | 47, 212, 228 (washington-1) | 0.0, 0.0, 7.9 (washington-3) | 12757, 14948, 16538 (washington-0) |
| recovered | 10 | 6.3 | 0.5 | 6.9, 18, 49 (washington-3) | 39, 228, 255 (washington-3) | 0.0, 0.0, 0.0 | 13230, 15109, 16374 (washington-0) |
| silence | 8.8 | 5.9 | 0.4 | 8.0, 74, 5022 (tokyo-3) | 17, 195, 205 (washington-3) | 0.0, 62, 79 (tokyo-2) | 13083, 14133, 15426 (frankfurt-1) |
| resumed | 12 | 7.4 | 0.6 | 8.1, 28, 63 (tokyo-1) | 33, 184, 210 (washington-3) | 0.0, 0.4, 1.1 (tokyo-0) | 12546, 14241, 15965 (washington-0) |
| slowed | 11 | 6.6 | 0.4 | 12, 53, 110 (sydney-3) | 70, 173, 234 (washington-1) | 0.0, 0.0, 0.0 | 12539, 14155, 15901 (washington-0) |
| slow | 11 | 6.5 | 0.5 | 7.6, 23, 291 (washington-0) | 56, 157, 210 (washington-1) | 0.0, 0.0, 0.0 | 13056, 13766, 14498 (frankfurt-1) |
| after_slow | 11 | 7.0 | 0.4 | 7.0, 19, 29 (frankfurt-0) | 33, 152, 163 (washington-3) | 0.0, 0.0, 0.0 | 12970, 13968, 14241 (sao-paulo-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 88%, viewer_node 7.5%, author_link 1.4% | tokyo-2 66%, frankfurt-0 21%, washington-0 3.5% | author_node at tokyo-2 66%, author_node at frankfurt-0 through frankfurt-1 15%, author_node at frankfurt-0 through frankfurt-2 4.4% |
| half | author_node 81%, viewer_node 17%, generator 1.4% | sydney-0 26%, sydney-2 21%, sao-paulo-0 17% | author_node at sydney-0 22%, author_node at sydney-2 21%, author_node at washington-2 14% |
| three_quarters | author_node 82%, viewer_node 12%, author_device 4.3% | frankfurt-0 24%, sydney-2 14%, washington-1 12% | author_node at sydney-2 14%, author_node at washington-1 12%, author_node at frankfurt-0 through frankfurt-1 11% |
| workday | author_node 66%, viewer_node 15%, author_moving 13% | washington-1 79%, washington-0 10%, sydney-2 2.0% | author_node at washington-1 56%, author_moving at washington-1 13%, viewer_node at washington-1 8.6% |
| burst | viewer_moving 26%, author_device 21%, viewer_node 18% | frankfurt-0 53%, sao-paulo-0 17%, sydney-0 6.9% | viewer_moving at frankfurt-0 through frankfurt-1 26%, author_device 21%, author_moving at frankfurt-0 through frankfurt-1 15% |
| failover | author_node 62%, viewer_node 15%, viewer_moving 12% | frankfurt-1 31%, frankfurt-0 20%, washington-0 14% | author_node at frankfurt-1 30%, viewer_moving at washington-0 9.9%, viewer_node at frankfurt-0 through frankfurt-3 7.9% |
| relay_down | author_node 82%, viewer_node 10%, detour 2.6% | frankfurt-0 23%, sao-paulo-1 14%, sao-paulo-0 13% | author_node at sao-paulo-1 13%, author_node at sydney-3 10.0%, author_node at sydney-2 9.9% |
| restart | author_node 98%, generator 1.5%, author_device 0.5% | sao-paulo-0 46%, tokyo-2 28%, frankfurt-1 6.4% | author_node at sao-paulo-0 46%, author_node at tokyo-2 28%, author_node at frankfurt-1 6.4% |
| storm | author_node 78%, generator 9.4%, viewer_node 5.7% | sao-paulo-0 13%, sydney-2 11%, frankfurt-3 8.0% | author_node at sao-paulo-0 12%, author_node at sydney-2 11%, generator 9.4% |
| recovered | author_node 64%, author_moving 19%, generator 5.5% | sydney-1 22%, tokyo-2 17%, sao-paulo-0 14% | author_node at sydney-1 11%, author_node at sao-paulo-0 11%, author_moving at sydney-1 10% |
| silence | viewer_node 42%, author_moving 31%, viewer_moving 20% | sydney-1 38%, tokyo-1 32%, tokyo-0 15% | viewer_node at sydney-1 33%, author_moving at tokyo-1 25%, viewer_moving at tokyo-0 through tokyo-1 12% |
| resumed | author_node 88%, viewer_moving 6.7%, viewer_node 3.9% | washington-1 63%, sydney-2 9.6%, sydney-0 6.5% | author_node at washington-1 63%, author_node at sydney-2 8.6%, author_node at sydney-0 4.6% |
| slowed | author_node 56%, author_moving 26%, generator 15% | washington-1 32%, washington-0 21%, frankfurt-1 10% | author_moving at washington-1 26%, author_node at washington-0 19%, generator 15% |
| slow | author_node 42%, author_moving 29%, viewer_moving 13% | washington-0 69%, frankfurt-1 6.1%, frankfurt-0 5.4% | author_moving at washington-0 through washington-2 16%, author_node at washington-0 through washington-3 8.0%, author_moving at washington-0 through washington-3 7.7% |
| after_slow | author_node 59%, generator 34%, viewer_node 4.7% | washington-1 19%, tokyo-2 18%, sao-paulo-0 15% | generator 34%, author_node at tokyo-2 18%, author_node at washington-1 17% |

Why devices moved, and what took those that are away to another region's relay.

| Phase | Moves | Devices away at its end | Dials | What for | Sessions restarted |
|---|---|---|---|---|---|
| warm_up | Board 2256, NewNetwork 1809, Home 1421 | Start 949, Avoided 62, SentAway 61, Home 6, Stuck 3, Overdue 2, Busy 2, NewNetwork 1 | 25670 | BetterStandby 12964, Nearer 3291, Standby 3042, Board 2304, NewNetwork 1878, StandbyFollows 1032, Home 373, Overdue 3 | 0 |
| half | Board 6709, NewNetwork 3651, Home 769, Overdue 1 | Start 349, SentAway 15, Stuck 3, NewNetwork 2, Avoided 2, Overdue 1, Home 1 | 44068 | BetterStandby 18247, Board 6731, Standby 5109, NewNetwork 3735, StandbyFollows 3197, Nearer 3185, Home 168 | 0 |
| three_quarters | Board 6612, NewNetwork 3639, Home 1240, SentAway 989, Busy 320, Nearer 117, Avoided 38, Overdue 7 | SentAway 224, Start 155, Busy 126, Avoided 19, NewNetwork 4, Stuck 1, Home 1 | 35293 | BetterStandby 12974, Board 6693, Standby 4700, NewNetwork 3818, StandbyFollows 3177, Nearer 1718, Home 50, SentAway 47, Busy 25, Overdue 2, SecondOpinion 1, Avoided 1 | 0 |
| workday | Board 20218, NewNetwork 10981, Home 5757, SentAway 3959, Busy 3531, Overdue 1194, Avoided 436, Nearer 361, Stuck 2 | SentAway 1797, Busy 1625, Overdue 219, Avoided 202, Start 104, NewNetwork 43, Stuck 1 | 94614 | BetterStandby 28705, Board 20952, Standby 13193, NewNetwork 11883, StandbyFollows 9636, Nearer 4069, Home 1541, Busy 273, SentAway 219, Overdue 140, Avoided 63, SecondOpinion 1 | 0 |
| burst | Busy 6434, Home 5158, Board 4586, SentAway 4290, NewNetwork 2810, Avoided 991, Nearer 745, Overdue 189, Closed 83, Stuck 80 | Busy 5390, SentAway 3827, Avoided 528, Overdue 266, Start 94, Closed 65, NewNetwork 60, Stuck 46 | 30532 | BetterStandby 6811, Board 5815, Standby 3028, NewNetwork 3001, SentAway 2513, StandbyFollows 2175, Home 2169, Nearer 1844, Busy 1474, Avoided 145, Stuck 74, Overdue 24, Closed 11, SecondOpinion 1 | 0 |
| failover | Closed 23903, Busy 4067, Home 3907, Board 3271, NewNetwork 1859, Nearer 1715, SentAway 1349, Avoided 290, Overdue 66, Stuck 26, Warned 1 | Closed 21485, Busy 5089, SentAway 3313, Avoided 542, NewNetwork 346, Overdue 194, Start 87, Stuck 26, Warned 1 | 36695 | Closed 6680, Busy 4657, Board 3934, Nearer 2780, NewNetwork 2037, Standby 1482, SentAway 1190, StandbyFollows 1084, Home 1083, BetterStandby 639, Avoided 180, Overdue 71, SecondOpinion 17, Stuck 13 | 0 |
| relay_down | Board 13518, Home 8865, NewNetwork 7428, Busy 4592, Nearer 1632, Avoided 841, SentAway 802, Closed 70, Stuck 27, Overdue 21 | Closed 21005, SentAway 2558, Busy 1358, NewNetwork 883, Avoided 276, Overdue 135, Start 86, Stuck 16, Warned 1 | 91625 | Board 14603, Nearer 10043, NewNetwork 7767, Standby 6378, StandbyFollows 4484, Home 2862, Busy 2538, BetterStandby 1193, SentAway 525, Avoided 357, Closed 96, Stuck 25, Overdue 14, SecondOpinion 13 | 0 |
| restart | Board 1036, NewNetwork 564, Nearer 33, Home 30, Busy 4, SentAway 1 | Closed 20949, SentAway 2550, Busy 1346, NewNetwork 890, Avoided 270, Overdue 136, Start 84, Stuck 16, Warned 1 | 5940 | Home 1655, Board 1058, NewNetwork 605, Nearer 552, Standby 474, StandbyFollows 373, BetterStandby 100, Busy 8, SentAway 6, Overdue 2 | 64 |
| storm | Home 33807, NewNetwork 14692, Board 14301, SentAway 10665, Busy 9511, Nearer 4647, Avoided 1722, Overdue 889, Stuck 25, Closed 15, Useless 1 | SentAway 6091, Busy 3796, Closed 2599, NewNetwork 1542, Overdue 525, Avoided 513, Start 106, Stuck 8, Useless 1 | 169851 | Home 48415, Standby 33192, NewNetwork 18835, BetterStandby 18015, Board 17242, Nearer 13787, StandbyFollows 7777, SentAway 2388, Busy 2216, Avoided 306, Overdue 210, Stuck 21, SecondOpinion 7 | 26846 |
| recovered | Home 7110, Board 6102, NewNetwork 3767, Busy 3216, SentAway 2441, Avoided 1947, Nearer 652, Overdue 474, Stuck 3 | Busy 5041, SentAway 4840, Closed 2260, NewNetwork 1499, Avoided 1235, Overdue 690, Start 106, Stuck 10, Useless 1 | 60535 | BetterStandby 20073, Home 10319, Board 8380, Standby 6875, NewNetwork 4188, Nearer 3676, StandbyFollows 2704, Busy 396, SentAway 317, Avoided 275, Overdue 92, SecondOpinion 2, Stuck 1 | 0 |
| silence | Warned 19073, Home 13088, Overdue 6874, Board 6602, NewNetwork 3641, Nearer 1974, Busy 857, SentAway 260, Avoided 189, Stuck 84, Closed 3 | Warned 18343, Overdue 5991, NewNetwork 1809, SentAway 873, Closed 808, Busy 623, Avoided 155, Start 85, Stuck 27 | 75836 | Home 15722, Overdue 10584, BetterStandby 10470, Nearer 8636, Board 8462, NewNetwork 6706, Standby 4807, StandbyFollows 2043, Busy 1975, SentAway 493, Stuck 151, Avoided 136, SecondOpinion 11, Warned 2 | 0 |
| resumed | Home 18671, Board 5099, SentAway 5052, Busy 3870, NewNetwork 2884, Nearer 832, Avoided 317, Overdue 68, Stuck 15, NoMajority 1 | Warned 11351, Overdue 2654, SentAway 1695, NewNetwork 1489, Busy 715, Closed 333, Avoided 122, Start 74, Stuck 18 | 60860 | Home 23652, BetterStandby 7370, Standby 7199, Nearer 6934, Board 5598, NewNetwork 3203, StandbyFollows 2926, SentAway 845, Busy 469, Overdue 63, Avoided 49, Stuck 10, SecondOpinion 5 | 3128 |
| slowed | Home 3761, SentAway 1738, Busy 1572, Board 941, NewNetwork 528, Avoided 44, Overdue 4, Nearer 2, Stuck 1 | Warned 9204, SentAway 2347, Overdue 2169, Busy 1807, NewNetwork 1405, Closed 297, Avoided 119, Start 74, Stuck 18 | 9803 | Home 2652, Standby 1940, BetterStandby 1421, Board 1111, NewNetwork 652, StandbyFollows 551, SentAway 525, Nearer 405, Busy 249, Overdue 7, Avoided 7, SecondOpinion 3 | 0 |
| slow | Home 28851, SentAway 13799, Busy 10505, Board 9667, NewNetwork 5612, Stuck 2954, Avoided 1716, Overdue 1439, Warned 1408, Nearer 1390 | Busy 5800, SentAway 5305, Warned 1336, Stuck 965, Overdue 906, NewNetwork 752, Avoided 652, Closed 135, Start 62, Home 1 | 90513 | Home 22264, BetterStandby 13063, Board 12445, Standby 10225, NewNetwork 6544, SentAway 5982, Nearer 5337, StandbyFollows 5221, Busy 2660, Overdue 1551, Stuck 376, Avoided 320, SecondOpinion 7 | 0 |
| after_slow | Home 6024, Board 1833, NewNetwork 976, SentAway 919, Nearer 156, Avoided 135, Stuck 49, Overdue 39, Busy 10 | SentAway 3530, Busy 3335, Warned 1321, Overdue 857, Stuck 755, NewNetwork 583, Avoided 401, Closed 128, Start 52, Home 1 | 13456 | BetterStandby 3028, Home 2566, Board 1975, Standby 1389, NewNetwork 1058, Nearer 887, StandbyFollows 880, SentAway 484, Overdue 11, Stuck 9, Avoided 5, Busy 1 | 17051 |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 31 of 36 | 147, 231, 449 (worker 10) | 4.2, 40, 119 (worker 11) | 16, 26, 35 (worker 4) |
| half | 32 of 36 | 170, 395, 770 (worker 8) | 4.8, 49, 264 (worker 8) | 23, 31, 39 (worker 18) |
| three_quarters | 32 of 36 | 216, 598, 930 (worker 16) | 5.9, 42, 254 (worker 8) | 29, 38, 47 (worker 18) |
| workday | 32 of 36 | 436, 1622, 2818 (worker 12) | 12, 184, 301 (worker 8) | 36, 41, 49 (worker 8) |
| burst | 32 of 36 | 610, 942, 11665 (worker 4) | 13, 137, 1171 (worker 4) | 38, 45, 68 (worker 4) |
| failover | 32 of 36 | 532, 967, 1892 (worker 11) | 13, 83, 377 (worker 8) | 39, 50, 72 (worker 4) |
| relay_down | 32 of 36 | 432, 631, 1032 (worker 8) | 9.9, 122, 289 (worker 8) | 37, 46, 51 (worker 18) |
| restart | 32 of 36 | 344, 594, 1720 (worker 8) | 6.9, 56, 537 (worker 8) | 36, 43, 51 (worker 18) |
| storm | 32 of 36 | 498, 1036, 6947 (worker 33) | 11, 124, 745 (worker 8) | 39, 45, 51 (worker 18) |
| recovered | 32 of 36 | 463, 1253, 8454 (worker 8) | 14, 129, 872 (worker 8) | 40, 46, 52 (worker 18) |
| silence | 32 of 36 | 1622, 6750, 13435 (worker 3) | 12, 114, 979 (worker 8) | 41, 46, 51 (worker 20) |
| resumed | 32 of 36 | 553, 922, 1622 (worker 8) | 13, 208, 469 (worker 8) | 42, 49, 52 (worker 20) |
| slowed | 32 of 36 | 602, 893, 2720 (worker 16) | 11, 161, 680 (worker 8) | 41, 51, 68 (worker 3) |
| slow | 32 of 36 | 1262, 3391, 7307 (worker 4) | 9.8, 172, 922 (worker 16) | 41, 46, 52 (worker 18) |
| after_slow | 32 of 36 | 410, 1032, 2654 (worker 8) | 8.1, 84, 983 (worker 8) | 40, 48, 61 (worker 3) |
