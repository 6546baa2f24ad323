The run is valid, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 129588 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 113, 155, 157 (worker 24) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 10510 | 0.3, 2.7 | 22, 223 | 62, 293 | 434, 1532 | 799, 1868 | 799, 1868 | 2.1 | 9.4 |
| half | 23677 | 0.2, 2.8 | 33, 227 | 113, 389 | 510, 1311 | 918, 2556 | 918, 2654 | 3.0 | 12 |
| peak | 48670 | 0.2, 12 | 39, 416 | 134, 532 | 516, 1794 | 918, 2720 | 918, 2834 | 5.2 | 14 |
| x1_25 | 60984 | 0.2, 3.9 | 51, 1548 | 133, 967 | 516, 1638 | 999, 4456 | 999, 4489 | 6.0 | 16 |
| x1_5 | 74188 | 0.2, 4.2 | 73, 864 | 201, 1524 | 807, 5210 | 1368, 9503 | 1368, 11731 | 7.0 | 19 |
| x2 | 97586 | 0.3, 10.0 | 104, 3637 | 213, 2949 | 647, 5341 | 1524, 18612 | 1532, 20054 | 8.5 | 20 |
| x3 | 136250 | 0.4, 18 | 365, 17170 | 541, 7635 | 1360, 11141 | 3621, 24510 | 3637, 26739 | 8.9 | 23 |
| after_10 | 93613 | 0.3, 27 | 210, 8585 | 365, 3949 | 1139, 7504 | 2261, 18481 | 2261, 18481 | 7.5 | 21 |
| after_20 | 53817 | 0.2, 31 | 59, 831 | 141, 983 | 696, 3604 | 1122, 8258 | 1122, 9110 | 6.8 | 18 |
| after_40 | 51056 | 0.2, 15 | 53, 2359 | 124, 1556 | 733, 2900 | 1016, 7406 | 1020, 7635 | 6.5 | 17 |
| after_60 | 51091 | 0.2, 10 | 50, 1901 | 142, 1630 | 659, 2179 | 971, 4784 | 971, 4784 | 6.5 | 17 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.4, 0.5, 0.8 (worker 15) | author_node at frankfurt-1 |  |
| half | 0.4, 0.5, 0.8 (worker 21) | author_node at sao-paulo-1 |  |
| peak | 0.4, 0.5, 0.6 (worker 31) | author_node at frankfurt-2 |  |
| x1_25 | 1.1, 1.5, 2.4 (worker 23) | author_node at washington-1 |  |
| x1_5 | 3.1, 4.1, 5.0 (worker 9) | author_node at frankfurt-1 |  |
| x2 | 5.2, 24, 35 (worker 14) | viewer_moving at frankfurt-1 |  |
| x3 | 8.3, 25, 33 (worker 4) | viewer_moving at frankfurt-1 |  |
| after_10 | 1.5, 15, 23 (worker 28) | viewer_node at washington-2 |  |
| after_20 | 1.1, 1.6, 5.3 (worker 12) | viewer_moving at frankfurt-1 |  |
| after_40 | 2.4, 4.4, 11 (worker 0) | viewer_node at sao-paulo-1 |  |
| after_60 | 0.8, 0.9, 1.5 (worker 16) | author_node at washington-1 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 22, 25, 27 (frankfurt-2) | 9.6, 11, 13 (frankfurt-0) | 4.7, 15, 24 (washington-3) | 0.0, 6.8, 8.9 (tokyo-2) | 37, 55, 59 (washington-3) |
| half | 26, 29, 46 (washington-2) | 12, 13, 13 (frankfurt-0) | 9.8, 24, 25 (washington-3) | 0.4, 9.8, 13 (washington-2) | 49, 68, 95 (washington-2) |
| peak | 31, 35, 38 (washington-2) | 12, 13, 14 (washington-1) | 14, 21, 36 (washington-2) | 0.8, 6.2, 7.6 (tokyo-3) | 59, 70, 93 (washington-2) |
| x1_25 | 36, 40, 42 (washington-0) | 12, 14, 15 (frankfurt-2) | 18, 26, 31 (washington-1) | 0.3, 11, 15 (sydney-1) | 67, 83, 91 (washington-1) |
| x1_5 | 42, 50, 53 (sao-paulo-1) | 12, 14, 14 (tokyo-0) | 19, 27, 33 (washington-1) | 0.0, 15, 17 (washington-3) | 78, 95, 98 (washington-1) |
| x2 | 44, 49, 52 (sao-paulo-1) | 13, 14, 15 (frankfurt-2) | 21, 30, 34 (frankfurt-1) | 0.0, 5.0, 17 (washington-1) | 81, 96, 97 (frankfurt-1) |
| x3 | 51, 56, 56 (sao-paulo-2) | 14, 15, 16 (sao-paulo-0) | 24, 31, 32 (sydney-1) | 1.2, 9.0, 10 (washington-1) | 94, 97, 99 (frankfurt-1) |
| after_10 | 46, 53, 59 (frankfurt-1) | 12, 14, 15 (tokyo-2) | 21, 36, 37 (washington-1) | 0.0, 6.5, 14 (washington-3) | 87, 98, 99 (sao-paulo-1) |
| after_20 | 39, 51, 57 (frankfurt-1) | 11, 13, 14 (washington-3) | 18, 31, 40 (washington-1) | 0.0, 9.2, 15 (washington-2) | 70, 93, 98 (sao-paulo-1) |
| after_40 | 37, 43, 52 (frankfurt-1) | 12, 14, 14 (frankfurt-0) | 16, 25, 35 (sao-paulo-1) | 0.0, 8.2, 20 (washington-2) | 68, 89, 98 (sao-paulo-1) |
| after_60 | 36, 42, 47 (frankfurt-1) | 12, 15, 16 (sydney-0) | 16, 30, 34 (washington-1) | 0.0, 10, 14 (washington-2) | 65, 88, 97 (washington-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 6.1 | 2.9 | 0.5 | 3.0, 18, 34 (washington-2) | 61, 239, 263 (washington-2) | 0.0, 0.0, 0.0 | 11174, 13467, 15702 (washington-3) |
| half | 7.4 | 3.9 | 0.4 | 4.9, 17, 25 (washington-2) | 106, 213, 224 (washington-3) | 0.0, 0.0, 0.0 | 11623, 13062, 14601 (sao-paulo-2) |
| peak | 8.7 | 5.2 | 0.4 | 6.2, 12, 30 (washington-2) | 71, 159, 168 (tokyo-3) | 0.0, 0.0, 0.0 | 12018, 13078, 13428 (washington-2) |
| x1_25 | 9.6 | 5.9 | 0.4 | 6.7, 16, 29 (washington-1) | 48, 178, 199 (washington-1) | 0.0, 0.0, 0.0 | 12045, 12992, 15157 (washington-2) |
| x1_5 | 12 | 6.7 | 0.4 | 8.9, 43, 69 (washington-1) | 31, 192, 210 (sydney-0) | 0.0, 0.0, 0.0 | 11895, 12929, 16625 (washington-2) |
| x2 | 12 | 7.6 | 0.4 | 8.7, 22, 186 (frankfurt-1) | 26, 111, 214 (washington-1) | 0.0, 0.0, 0.0 | 11438, 13498, 15948 (washington-2) |
| x3 | 14 | 8.8 | 0.5 | 21, 64, 111 (washington-1) | 36, 133, 168 (washington-1) | 0.0, 0.0, 1.4 (frankfurt-2) | 11862, 13183, 14370 (washington-2) |
| after_10 | 13 | 7.6 | 0.5 | 14, 84, 104 (sydney-1) | 41, 130, 190 (washington-2) | 0.0, 0.0, 9.1 (washington-2) | 11769, 12930, 13932 (washington-0) |
| after_20 | 11 | 6.4 | 0.5 | 7.8, 21, 76 (washington-1) | 33, 139, 232 (washington-2) | 0.0, 0.0, 0.0 | 12012, 12949, 14280 (washington-0) |
| after_40 | 10 | 6.3 | 0.5 | 7.1, 31, 48 (washington-2) | 31, 198, 262 (washington-2) | 0.0, 0.0, 0.0 | 11512, 13481, 15317 (washington-0) |
| after_60 | 9.9 | 6.2 | 0.5 | 6.5, 17, 36 (washington-1) | 31, 182, 225 (washington-2) | 0.0, 0.0, 0.0 | 11654, 13715, 14023 (washington-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | detour 42%, viewer_node 38%, author_link 10% | sao-paulo-0 40%, sao-paulo-2 26%, tokyo-2 9.3% | detour at sao-paulo-2 26%, viewer_node at sao-paulo-0 through sao-paulo-2 18%, detour at sao-paulo-0 through sao-paulo-2 13% |
| half | detour 41%, author_node 30%, viewer_node 21% | sao-paulo-2 26%, washington-2 15%, frankfurt-2 11% | detour at sao-paulo-2 17%, detour at frankfurt-2 10%, author_node at washington-2 10% |
| peak | author_node 74%, viewer_node 14%, author_moving 9.0% | washington-2 57%, washington-0 19%, sao-paulo-0 14% | author_node at washington-2 46%, author_node at washington-0 through washington-1 15%, author_node at sao-paulo-0 through sao-paulo-3 9.7% |
| x1_25 | author_moving 57%, author_node 43%, viewer_key 0.3% | washington-0 56%, washington-1 42%, sydney-1 1.6% | author_moving at washington-0 through washington-1 56%, author_node at washington-1 42%, author_node at sydney-1 1.1% |
| x1_5 | author_node 80%, viewer_node 9.7%, author_moving 8.7% | washington-1 47%, frankfurt-1 36%, sydney-0 7.1% | author_node at washington-1 36%, author_node at frankfurt-1 33%, author_node at sydney-1 6.3% |
| x2 | viewer_node 49%, viewer_moving 21%, author_node 18% | sao-paulo-1 37%, frankfurt-1 26%, frankfurt-0 21% | viewer_node at frankfurt-0 through frankfurt-1 21%, viewer_moving at frankfurt-1 17%, author_node at sao-paulo-1 14% |
| x3 | viewer_node 36%, viewer_moving 31%, viewer_key 24% | tokyo-1 58%, frankfurt-1 29%, sao-paulo-1 10% | viewer_node at tokyo-1 22%, viewer_moving at frankfurt-1 18%, viewer_key at tokyo-1 17% |
| after_10 | viewer_moving 35%, viewer_node 35%, viewer_key 30% | frankfurt-1 49%, tokyo-1 36%, washington-2 9.9% | viewer_moving at frankfurt-1 32%, viewer_key at tokyo-1 30%, viewer_node at frankfurt-1 through frankfurt-3 9.2% |
| after_20 | viewer_node 47%, viewer_moving 27%, author_node 16% | tokyo-1 40%, washington-1 27%, washington-2 20% | viewer_node at tokyo-1 32%, viewer_node at washington-1 13%, author_node at washington-1 13% |
| after_40 | author_node 64%, viewer_node 25%, viewer_moving 11% | sao-paulo-1 85%, frankfurt-1 6.1%, sao-paulo-0 4.8% | author_node at sao-paulo-1 64%, viewer_node at sao-paulo-1 21%, viewer_moving at frankfurt-1 6.1% |
| after_60 | author_node 63%, viewer_node 35%, viewer_moving 1.2% | sao-paulo-1 93%, sao-paulo-3 4.4%, washington-2 2.4% | author_node at sao-paulo-1 58%, viewer_node at sao-paulo-1 34%, author_node at sao-paulo-3 through sao-paulo-1 4.4% |

Why devices moved, and what took those that are away to another region's relay.

| Phase | Moves | Devices away at its end | Dials | What for | Sessions restarted |
|---|---|---|---|---|---|
| warm_up | Board 2127, NewNetwork 1790, Home 1235, Avoided 287, SentAway 67, Nearer 62, Busy 1 | SentAway 3866, Start 1897, Warned 977, Overdue 535, Avoided 434, Busy 55, Stuck 28, Home 5, NewNetwork 2 | 24901 | BetterStandby 12208, Board 2471, Standby 2426, Nearer 2294, Home 1921, NewNetwork 1834, StandbyFollows 831, SentAway 70, Avoided 7, Busy 2 | 0 |
| half | Home 5466, Board 4811, NewNetwork 2739, Avoided 172, Nearer 66, SentAway 32, Busy 8, Overdue 1 | Start 1402, SentAway 933, Overdue 213, Avoided 135, Warned 66, NewNetwork 13, Busy 12, Stuck 10, Home 3 | 36208 | BetterStandby 15338, Board 5072, Standby 4063, Nearer 2991, NewNetwork 2818, Home 2551, StandbyFollows 2117, SentAway 28, Busy 7, Avoided 1 | 14634 |
| peak | Board 10413, Home 6922, NewNetwork 5499, SentAway 4647, Busy 1289, Overdue 392, Avoided 238, Nearer 100, Stuck 3 | SentAway 1243, Start 562, Busy 476, Avoided 107, Overdue 43, NewNetwork 18, Stuck 1 | 67698 | BetterStandby 25893, Board 10788, Standby 8825, NewNetwork 5626, Nearer 4960, StandbyFollows 4876, Home 2281, SentAway 782, Busy 135, Overdue 100, Avoided 14, SecondOpinion 4, Stuck 1 | 0 |
| x1_25 | Board 7047, Home 5015, NewNetwork 3722, Busy 2643, SentAway 2111, Overdue 395, Avoided 265, Nearer 49, Stuck 4 | SentAway 1185, Busy 813, Start 410, Overdue 385, Avoided 28, NewNetwork 24, Stuck 2 | 33272 | BetterStandby 10632, Board 7439, Standby 4202, NewNetwork 3877, StandbyFollows 3173, Nearer 1151, Home 825, SentAway 240, Busy 118, Overdue 81, Avoided 11, Stuck 2, SecondOpinion 2 | 0 |
| x1_5 | Home 17084, SentAway 11740, Busy 11394, Board 5762, NewNetwork 3658, Nearer 1452, Avoided 817, Overdue 588, Stuck 5, Closed 2 | Busy 5207, SentAway 3626, Overdue 360, Avoided 262, Start 247, NewNetwork 41, Stuck 4, Home 2 | 38038 | BetterStandby 8212, Board 7020, Standby 4324, NewNetwork 4029, StandbyFollows 2859, Nearer 2621, Home 2554, SentAway 1801, Busy 1681, Overdue 201, Avoided 142, Stuck 6, SecondOpinion 5 | 0 |
| x2 | Home 14768, Busy 7132, Board 6118, SentAway 5052, NewNetwork 3618, Overdue 1468, Avoided 965, Nearer 773, Stuck 33, Closed 4 | Busy 3833, SentAway 3179, Overdue 787, Avoided 398, Start 201, NewNetwork 171, Stuck 24, Home 2 | 51368 | BetterStandby 8174, Board 7804, Standby 5013, NewNetwork 4258, SentAway 3946, Busy 3946, Home 3601, StandbyFollows 3143, Overdue 2558, Nearer 2209, Avoided 300, Stuck 30 | 0 |
| x3 | Busy 16751, Home 16112, SentAway 8763, Overdue 4249, Board 4139, NewNetwork 3512, Nearer 1438, Avoided 920, Stuck 370, Closed 3 | Busy 10614, SentAway 5509, Overdue 3347, NewNetwork 564, Avoided 558, Stuck 324, Start 192, Closed 3, Home 2 | 78143 | Busy 13712, Board 7449, Overdue 6848, BetterStandby 6613, Home 6526, NewNetwork 5815, Nearer 5000, Standby 4252, SentAway 4184, StandbyFollows 2090, Avoided 576, Stuck 498, SecondOpinion 29 | 0 |
| after_10 | Home 13614, Busy 7514, Board 3435, NewNetwork 2091, SentAway 1543, Nearer 861, Avoided 677, Stuck 514, Overdue 416, Closed 1 | Busy 9925, SentAway 2849, Overdue 1989, Avoided 699, NewNetwork 593, Stuck 587, Start 183, Closed 3, Home 1 | 36638 | Busy 8784, Home 5766, Board 5066, BetterStandby 3687, NewNetwork 2605, Standby 2333, Nearer 1849, StandbyFollows 1675, Overdue 1324, Stuck 467, SentAway 434, Avoided 343, SecondOpinion 2 | 0 |
| after_20 | Board 3863, Home 3748, Busy 3540, NewNetwork 1849, Nearer 760, Avoided 660, Stuck 433, SentAway 75, Overdue 13 | Busy 11773, SentAway 2175, Overdue 1099, Avoided 946, Stuck 827, NewNetwork 316, Start 182, Closed 3, Home 1 | 22737 | Board 4747, Home 4432, Standby 3835, BetterStandby 2856, NewNetwork 1969, Nearer 1797, StandbyFollows 1552, Busy 412, Stuck 261, Avoided 107, Overdue 22, SentAway 2, SecondOpinion 1 | 0 |
| after_40 | Board 6760, SentAway 4138, NewNetwork 3705, Home 3641, Busy 3475, Avoided 1857, Nearer 941, Stuck 307, Overdue 134 | Busy 12974, SentAway 4198, Avoided 1452, Stuck 964, Overdue 601, NewNetwork 257, Start 179, Home 1 | 50274 | Home 9642, Board 9412, BetterStandby 5754, Standby 5445, NewNetwork 4054, SentAway 3809, Nearer 3425, StandbyFollows 2403, Busy 1740, Avoided 626, Overdue 313, Stuck 218 | 0 |
| after_60 | Home 9475, Board 6221, NewNetwork 3606, Nearer 1714, Avoided 1515, Busy 439, Overdue 373, SentAway 150, Stuck 58 | Busy 8026, SentAway 1933, Avoided 1500, Stuck 834, Overdue 413, Start 151, NewNetwork 140 | 45343 | BetterStandby 9083, Board 8371, Home 7933, Standby 5271, NewNetwork 4023, Nearer 3783, StandbyFollows 2796, Busy 608, Avoided 375, Overdue 301, SentAway 66, Stuck 35 | 9970 |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 33 of 36 | 137, 240, 375 (worker 31) | 2.7, 9.8, 14 (worker 5) | 14, 17, 18 (worker 20) |
| half | 35 of 36 | 199, 301, 358 (worker 33) | 5.6, 33, 95 (worker 33) | 23, 27, 29 (worker 20) |
| peak | 35 of 36 | 230, 582, 905 (worker 1) | 7.7, 37, 79 (worker 31) | 32, 38, 42 (worker 20) |
| x1_25 | 35 of 36 | 393, 1040, 1942 (worker 0) | 9.9, 61, 110 (worker 5) | 37, 44, 48 (worker 20) |
| x1_5 | 35 of 36 | 664, 1204, 1729 (worker 18) | 15, 94, 109 (worker 25) | 44, 51, 58 (worker 3) |
| x2 | 35 of 36 | 1802, 6390, 24773 (worker 0) | 38, 108, 226 (worker 25) | 49, 53, 53 (worker 20) |
| x3 | 35 of 36 | 6586, 20054, 27394 (worker 0) | 96, 224, 391 (worker 16) | 53, 55, 55 (worker 7) |
| after_10 | 35 of 36 | 4981, 17826, 24117 (worker 29) | 51, 182, 342 (worker 16) | 46, 51, 54 (worker 20) |
| after_20 | 35 of 36 | 578, 6193, 10945 (worker 12) | 9.8, 64, 232 (worker 16) | 39, 47, 51 (worker 3) |
| after_40 | 35 of 36 | 733, 3113, 20578 (worker 0) | 8.5, 78, 307 (worker 16) | 37, 43, 48 (worker 31) |
| after_60 | 35 of 36 | 1122, 2310, 6324 (worker 0) | 9.0, 49, 399 (worker 16) | 37, 41, 48 (worker 20) |
