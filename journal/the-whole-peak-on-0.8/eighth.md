The run is **void**, with 1 violations. Of their boards, 1 are late, 0 lost and 0 unread. It had 131554 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 147, 187, 213 (worker 30) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 10381 | 0.3, 10 | 25, 725 | 50, 307 | 420, 1294 | 717, 2654 | 717, 2654 | 1.9 | 11 |
| half | 23979 | 0.2, 2.7 | 29, 403 | 61, 446 | 475, 1393 | 836, 2654 | 836, 2654 | 3.0 | 13 |
| three_quarters | 36456 | 0.2, 9.9 | 39, 1802 | 77, 766 | 1036, 2933 | 901, 4686 | 901, 4686 | 4.3 | 15 |
| workday | 49923 | 0.2, 7.3 | 54, 909 | 129, 1147 | 803, 2556 | 1098, 4850 | 1098, 5014 | 5.2 | 17 |
| burst | 49598 | 0.2, 7.3 | 69, 6160 | 146, 1417 | 897, 4948 | 1999, 24379 | 2007, 24379 | 5.4 | 18 |
| failover | 49645 | 0.2, 10 | 109, 4325 | 202, 2703 | 1712, 10027 | 2425, 14090 | 2458, 17564 | 5.2 | 17 |
| relay_down | 54006 | 0.2, 13 | 118, 4129 | 193, 3310 | 1073, 21234 | 2277, 18481 | 2294, 23200 | 5.5 | 17 |
| restart | 51704 | 0.2, 45 | 154, 1958 | 295, 2007 | 1212, 6750 | 1409, 6717 | 1409, 9241 | 5.7 | 21 |
| storm | 50730 | 0.2, 14 | 123, 1409 | 226, 1548 | 958, 11862 | 1532, 9306 | 1532, 9765 | 6.2 | 21 |
| recovered | 51224 | 0.2, 10 | 101, 1286 | 201, 1540 | 1040, 3752 | 1303, 7733 | 1303, 8356 | 5.8 | 20 |
| silence | 50593 | 0.2, 5.6 | 103, 1647 | 217, 1942 | 1245, 4456 | 1565, 8585 | 1573, 9241 | 5.8 | 17 |
| resumed | 51633 | 0.2, 10 | 138, 1483 | 254, 1876 | 774, 3834 | 1409, 9765 | 1417, 12255 | 6.3 | 21 |
| slowed | 50333 | 0.2, 6.4 | 135, 1966 | 228, 2621 | 1073, 6488 | 1778, 11993 | 1778, 11993 | 5.8 | 18 |
| slow | 51551 | 0.2, 10.0 | 147, 2040 | 259, 2408 | 1196, 5243 | 1655, 10945 | 1663, 11796 | 6.4 | 20 |
| after_slow | 53290 | 0.2, 10 | 148, 1409 | 274, 1917 | 1130, 3867 | 1655, 7635 | 1655, 8028 | 6.3 | 20 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.3, 0.5, 0.7 (worker 23) | author_node at tokyo-1 |  |
| half | 0.7, 1.0, 2.2 (worker 30) | author_node at tokyo-1 through tokyo-0 |  |
| three_quarters | 0.5, 0.9, 1.7 (worker 30) | author_node at sydney-1 |  |
| workday | 0.8, 1.4, 1.6 (worker 30) | author_node at sydney-1 |  |
| burst | 3.7, 11, 16 (worker 4) | viewer_node at sydney-3 through sydney-1 |  |
| failover | 2.7, 9.2, 23 (worker 13) | viewer_moving at frankfurt-3 through frankfurt-0 |  |
| relay_down | 1.8, 13, 26 (worker 11) | viewer_moving at frankfurt-3 |  |
| restart | 1.0, 1.8, 9.5 (worker 4) | author_node at frankfurt-3 through frankfurt-0 | 8.2, 21, 21 (washington-1) |
| storm | 1.3, 1.6, 3.0 (worker 16) | author_node at sydney-1 |  |
| recovered | 3.5, 6.2, 17 (worker 30) | author_node at tokyo-0 |  |
| silence | 0.9, 1.4, 3.7 (worker 16) | author_node at frankfurt-3 through frankfurt-2 |  |
| resumed | 2.2, 3.6, 11 (worker 30) | author_node at washington-0 through washington-2 |  |
| slowed | 1.7, 4.4, 12 (worker 30) | author_node at washington-0 through washington-2 |  |
| slow | 1.5, 2.9, 3.3 (worker 30) | author_node at sydney-1 through sydney-3 |  |
| after_slow | 1.2, 2.2, 4.1 (worker 30) | author_node at sao-paulo-1 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 25, 31, 34 (frankfurt-3) | 9.7, 11, 12 (sydney-1) | 5.5, 14, 22 (tokyo-1) | 0.0, 0.0, 12 (tokyo-1) | 38, 55, 76 (tokyo-1) |
| half | 28, 34, 35 (frankfurt-3) | 10, 12, 12 (frankfurt-3) | 7.9, 19, 24 (tokyo-1) | 0.0, 0.2, 7.9 (tokyo-1) | 45, 62, 78 (tokyo-1) |
| three_quarters | 31, 41, 49 (sydney-1) | 9.2, 12, 13 (frankfurt-3) | 9.9, 24, 26 (washington-1) | 0.0, 0.0, 22 (tokyo-1) | 49, 75, 88 (tokyo-1) |
| workday | 34, 41, 46 (sydney-1) | 10, 13, 13 (washington-1) | 15, 27, 30 (frankfurt-3) | 0.0, 5.6, 23 (tokyo-1) | 57, 83, 87 (frankfurt-3) |
| burst | 37, 43, 46 (washington-1) | 12, 13, 14 (sydney-2) | 16, 29, 36 (sydney-1) | 0.0, 11, 29 (tokyo-1) | 65, 91, 93 (washington-0) |
| failover | 44, 49, 51 (frankfurt-2) | 11, 12, 15 (sao-paulo-2) | 17, 31, 35 (tokyo-3) | 0.0, 1.4, 21 (tokyo-1) | 72, 93, 96 (frankfurt-3) |
| relay_down | 41, 47, 51 (sydney-1) | 11, 14, 16 (sao-paulo-2) | 20, 34, 39 (sao-paulo-3) | 0.0, 14, 25 (tokyo-1) | 71, 93, 94 (sydney-1) |
| restart | 44, 49, 55 (sydney-1) | 14, 25, 35 (washington-3) | 19, 30, 41 (sao-paulo-3) | 0.0, 0.8, 39 (tokyo-1) | 76, 92, 98 (tokyo-1) |
| storm | 42, 49, 55 (frankfurt-3) | 12, 13, 14 (washington-3) | 20, 28, 36 (sao-paulo-3) | 0.0, 3.6, 25 (tokyo-1) | 74, 92, 94 (frankfurt-3) |
| recovered | 38, 49, 52 (sydney-1) | 12, 13, 14 (washington-3) | 20, 31, 32 (sydney-1) | 0.0, 3.1, 25 (tokyo-1) | 74, 91, 92 (sydney-1) |
| silence | 38, 49, 54 (sydney-2) | 11, 13, 15 (washington-1) | 20, 30, 31 (washington-0) | 0.0, 100, 100 (tokyo-1) | 80, 100, 101 (tokyo-1) |
| resumed | 42, 45, 50 (frankfurt-3) | 12, 13, 14 (washington-1) | 19, 28, 31 (washington-0) | 0.0, 1.3, 25 (tokyo-1) | 71, 87, 92 (tokyo-1) |
| slowed | 40, 47, 49 (frankfurt-3) | 11, 13, 15 (washington-1) | 18, 27, 36 (frankfurt-3) | 0.0, 9.8, 58 (washington-0) | 70, 93, 99 (washington-0) |
| slow | 40, 50, 51 (tokyo-3) | 11, 13, 14 (washington-2) | 19, 32, 34 (tokyo-3) | 0.0, 8.8, 47 (sydney-3) | 72, 88, 94 (frankfurt-3) |
| after_slow | 37, 49, 54 (frankfurt-3) | 11, 13, 14 (tokyo-0) | 20, 31, 39 (tokyo-3) | 0.0, 1.2, 21 (tokyo-1) | 70, 92, 95 (frankfurt-3) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 7.2 | 3.2 | 0.5 | 3.4, 7.8, 21 (tokyo-1) | 55, 121, 165 (tokyo-1) | 0.0, 0.0, 0.0 | 11938, 12810, 14249 (sydney-0) |
| half | 8.5 | 4.1 | 0.5 | 5.2, 9.8, 22 (tokyo-1) | 56, 137, 154 (tokyo-1) | 0.0, 0.0, 0.0 | 11998, 12719, 14009 (sydney-0) |
| three_quarters | 9.6 | 4.9 | 0.5 | 5.7, 11, 135 (tokyo-1) | 35, 90, 228 (tokyo-1) | 0.0, 0.0, 0.0 | 12039, 12883, 13823 (sydney-0) |
| workday | 10 | 5.9 | 0.6 | 6.7, 21, 62 (tokyo-1) | 39, 140, 212 (tokyo-1) | 0.0, 0.0, 0.0 | 12408, 13171, 13413 (sydney-0) |
| burst | 11 | 6.3 | 0.6 | 6.9, 49, 93 (tokyo-1) | 35, 166, 235 (tokyo-1) | 0.0, 0.0, 4.8 (washington-0) | 12647, 13227, 13344 (sydney-0) |
| failover | 11 | 5.8 | 0.5 | 7.4, 67, 157 (frankfurt-3) | 31, 81, 194 (tokyo-1) | 0.0, 0.0, 0.0 | 12803, 13701, 16609 (tokyo-3) |
| relay_down | 10 | 6.0 | 0.5 | 7.7, 51, 154 (tokyo-1) | 26, 180, 222 (tokyo-1) | 0.0, 0.0, 0.0 | 13355, 15386, 16283 (tokyo-3) |
| restart | 13 | 7.9 | 0.4 | 9.5, 50, 176 (tokyo-1) | 38, 99, 261 (tokyo-1) | 0.0, 0.0, 3.0 (washington-1) | 12894, 14709, 15982 (tokyo-3) |
| storm | 13 | 7.4 | 0.6 | 9.0, 25, 100 (tokyo-1) | 42, 91, 224 (tokyo-1) | 0.0, 0.0, 1.6 (sydney-1) | 12931, 15553, 15976 (washington-3) |
| recovered | 13 | 7.0 | 0.6 | 8.4, 23, 86 (tokyo-1) | 50, 127, 214 (tokyo-1) | 0.0, 0.0, 0.0 | 13229, 15294, 15696 (washington-3) |
| silence | 9.9 | 6.4 | 0.4 | 9.5, 2510, 20156 (tokyo-1) | 24, 131, 209 (tokyo-1) | 0.0, 102, 124 (tokyo-3) | 13409, 15426, 15749 (washington-3) |
| resumed | 13 | 7.3 | 0.7 | 9.8, 23, 109 (tokyo-1) | 34, 94, 216 (tokyo-1) | 0.0, 1.6, 11 (tokyo-1) | 12909, 15242, 16071 (washington-3) |
| slowed | 11 | 6.5 | 0.6 | 7.6, 34, 301 (washington-0) | 24, 107, 214 (tokyo-1) | 0.0, 0.0, 0.0 | 12824, 14704, 16039 (washington-3) |
| slow | 12 | 7.2 | 0.6 | 9.3, 33, 54 (frankfurt-3) | 27, 86, 112 (tokyo-1) | 0.0, 0.0, 0.0 | 12877, 15075, 16374 (washington-1) |
| after_slow | 12 | 7.2 | 0.5 | 7.7, 43, 140 (tokyo-1) | 15, 84, 225 (tokyo-1) | 0.0, 0.0, 0.0 | 13178, 14910, 16406 (washington-1) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 46%, generator 27%, viewer_node 17% | frankfurt-3 28%, washington-3 25%, sydney-3 7.2% | generator 27%, author_node at frankfurt-3 through frankfurt-1 25%, author_node at washington-3 through washington-0 21% |
| half | author_node 91%, viewer_node 4.2%, generator 3.2% | tokyo-1 33%, sydney-3 15%, sao-paulo-3 9.4% | author_node at tokyo-1 32%, author_node at sydney-3 13%, author_node at sao-paulo-3 9.1% |
| three_quarters | author_node 100% | tokyo-1 100% | author_node at tokyo-1 through tokyo-2 87%, author_node at tokyo-1 through tokyo-0 9.9%, author_node at tokyo-1 through tokyo-3 3.6% |
| workday | author_node 68%, viewer_node 12%, generator 9.8% | washington-0 19%, washington-2 18%, sydney-0 8.4% | author_node at washington-2 18%, author_node at washington-0 12%, generator 9.8% |
| burst | author_device 54%, viewer_node 15%, viewer_moving 13% | washington-3 21%, sydney-3 15%, frankfurt-3 6.7% | author_device 54%, viewer_node at sydney-3 through sydney-1 8.5%, viewer_moving at washington-3 through washington-1 7.7% |
| failover | viewer_moving 37%, viewer_node 33%, viewer_key 10% | frankfurt-3 53%, sydney-3 25%, washington-3 13% | viewer_node at sydney-3 through sydney-1 18%, viewer_moving at frankfurt-3 through frankfurt-1 15%, viewer_moving at washington-3 through washington-1 7.7% |
| relay_down | author_node 49%, viewer_node 25%, viewer_moving 18% | sao-paulo-1 36%, sao-paulo-3 30%, frankfurt-3 25% | author_node at sao-paulo-1 through sao-paulo-3 35%, author_node at sao-paulo-3 15%, viewer_node at sao-paulo-3 14% |
| restart | author_node 60%, viewer_node 37%, viewer_moving 2.3% | tokyo-1 48%, sao-paulo-1 46%, frankfurt-3 2.3% | author_node at tokyo-1 through tokyo-3 48%, viewer_node at sao-paulo-1 through sao-paulo-3 36%, author_node at sao-paulo-1 through sao-paulo-3 9.0% |
| storm | author_node 36%, viewer_node 24%, viewer_moving 14% | frankfurt-3 25%, sydney-3 10%, tokyo-3 7.8% | generator 11%, author_device 7.5%, viewer_moving at frankfurt-3 through frankfurt-1 5.7% |
| recovered | author_node 57%, generator 23%, author_device 9.8% | frankfurt-2 18%, frankfurt-0 9.6%, sydney-3 7.7% | generator 23%, author_node at frankfurt-2 18%, author_device 9.8% |
| silence | author_moving 37%, author_node 23%, viewer_moving 20% | tokyo-3 25%, tokyo-0 24%, washington-1 6.5% | author_moving at tokyo-0 18%, author_moving at tokyo-3 16%, viewer_moving at tokyo-3 9.6% |
| resumed | author_node 72%, viewer_node 17%, generator 6.4% | frankfurt-2 19%, sydney-1 13%, sydney-3 10% | author_node at frankfurt-2 19%, author_node at sydney-1 13%, author_node at washington-2 6.7% |
| slowed | generator 45%, author_node 33%, viewer_moving 21% | washington-0 21%, sao-paulo-0 10%, sao-paulo-3 8.9% | generator 45%, viewer_moving at washington-0 21%, author_node at sao-paulo-0 10% |
| slow | author_node 70%, viewer_node 12%, author_device 6.4% | sao-paulo-2 23%, frankfurt-0 16%, tokyo-3 8.0% | author_node at sao-paulo-2 through sao-paulo-0 22%, author_node at frankfurt-0 16%, author_device 6.4% |
| after_slow | author_node 63%, generator 13%, viewer_node 8.3% | tokyo-3 33%, sydney-1 21%, sao-paulo-0 8.2% | author_node at tokyo-3 27%, author_node at sydney-1 21%, generator 13% |

Why devices moved, and what took those that are away to another region's relay.

| Phase | Moves | Devices away at its end | Dials | Sessions restarted |
|---|---|---|---|---|
| warm_up | Board 2037, NewNetwork 1846, Nearer 126, Overdue 1 | Start 1260, Nearer 331, SentAway 27, Stuck 8, NewNetwork 7 | 16597 | 0 |
| half | Board 6600, NewNetwork 3699, Busy 467, Nearer 207, Overdue 55, Avoided 18, Stuck 3 | Start 1150, Busy 466, Nearer 285, Overdue 49, SentAway 24, Avoided 18, NewNetwork 5, Stuck 4 | 35415 | 0 |
| three_quarters | Board 6107, NewNetwork 3693, Warned 2888, SentAway 1784, Nearer 1495, Busy 679, Overdue 407, Avoided 317, Stuck 3 | Warned 2596, SentAway 1444, Start 1092, Nearer 784, Busy 670, Overdue 292, Avoided 158, NewNetwork 37, Stuck 3 | 41890 | 20510 |
| workday | Board 19308, NewNetwork 11180, Nearer 5093, Avoided 2173, SentAway 882, Busy 828, Overdue 488, Stuck 4 | Warned 1792, SentAway 1726, Nearer 1603, Start 982, Avoided 711, Busy 555, Overdue 119, NewNetwork 65, Stuck 3 | 127230 | 51 |
| burst | Board 4492, SentAway 4491, NewNetwork 2817, Nearer 1608, Avoided 571, Busy 369, Overdue 163, Stuck 87 | SentAway 5799, Nearer 2095, Warned 1662, Start 954, Avoided 859, Busy 788, Overdue 120, NewNetwork 106, Stuck 51 | 33965 | 6691 |
| failover | Closed 28701, SentAway 7060, Nearer 3749, Board 2370, NewNetwork 1927, Avoided 497, Overdue 399, Stuck 127, Busy 11, Warned 4, Useless 1 | Closed 20078, SentAway 9170, Nearer 4489, Warned 1459, Avoided 1030, Start 651, Busy 571, NewNetwork 468, Overdue 411, Stuck 125 | 65541 | 1842 |
| relay_down | Nearer 27224, Board 11035, NewNetwork 7403, Stuck 5856, SentAway 5460, Overdue 3552, Avoided 2483, Busy 1596, Closed 276 | Closed 15166, Nearer 13333, SentAway 4304, Stuck 1786, NewNetwork 1477, Avoided 1213, Busy 760, Start 577, Warned 492, Overdue 407 | 212517 | 0 |
| restart | Nearer 1389, Board 1248, NewNetwork 544, Stuck 216, Avoided 203, Busy 73, SentAway 27, Overdue 5, Closed 5 | Closed 14999, Nearer 13803, SentAway 3976, Stuck 1738, NewNetwork 1452, Avoided 1210, Busy 775, Start 574, Warned 486, Overdue 368 | 9488 | 55 |
| storm | Nearer 42331, NewNetwork 14543, Board 13441, Avoided 3345, SentAway 3309, Busy 2924, Stuck 2296, Overdue 219, Closed 29, Warned 23, Wanted 2 | Nearer 8242, SentAway 4029, Busy 2527, NewNetwork 1353, Stuck 1270, Avoided 957, Closed 925, Start 423, Warned 212, Overdue 36, Wanted 1 | 264328 | 30376 |
| recovered | Nearer 11938, Board 6305, NewNetwork 3775, Avoided 1507, SentAway 537, Busy 91, Stuck 30, Closed 9, Overdue 1 | Nearer 10346, SentAway 1683, Avoided 1385, NewNetwork 1155, Busy 444, Start 386, Closed 334, Stuck 256, Warned 185, Overdue 19 | 88725 | 0 |
| silence | Warned 16445, Nearer 8106, Board 6324, NewNetwork 3588, Overdue 2809, Avoided 293, Busy 168, Stuck 147, SentAway 17, Closed 2 | Warned 15086, Nearer 8331, Overdue 2307, NewNetwork 1632, SentAway 1181, Avoided 946, Start 362, Closed 311, Stuck 256, Busy 240 | 94735 | 16275 |
| resumed | Nearer 13930, Board 4666, SentAway 3977, NewNetwork 2951, Busy 434, Avoided 236, Overdue 54, Stuck 14, NoMajority 8 | Warned 9352, Nearer 7394, SentAway 2396, NewNetwork 1244, Overdue 1042, Avoided 773, Start 328, Busy 309, Closed 291, Stuck 184, NoMajority 7 | 82086 | 1837 |
| slowed | Nearer 2700, Board 912, Overdue 837, NewNetwork 557, Busy 215, SentAway 61, Avoided 27, Stuck 2, NoMajority 1 | Warned 7758, Nearer 6981, SentAway 2255, Overdue 1678, NewNetwork 1171, Avoided 729, Busy 488, Start 327, Closed 289, Stuck 171, NoMajority 8 | 13074 | 0 |
| slow | Nearer 25245, SentAway 20202, Board 7946, NewNetwork 5507, Stuck 1263, Avoided 1158, Busy 985, Overdue 878, Warned 753, NoMajority 1, Closed 1 | SentAway 9663, Nearer 7143, NewNetwork 1123, Overdue 1108, Warned 1035, Stuck 917, Avoided 745, Busy 694, Start 303, Closed 246, NoMajority 8 | 166466 | 48572 |
| after_slow | Nearer 2991, SentAway 2823, Board 1285, NewNetwork 961, Avoided 324, Busy 226, Stuck 91, Overdue 6 | SentAway 11183, Nearer 7500, NewNetwork 1149, Overdue 993, Warned 837, Avoided 822, Stuck 803, Busy 566, Start 293, Closed 244, NoMajority 8 | 26868 | 190 |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 27 of 32 | 66, 324, 1516 (worker 4) | 3.2, 13, 897 (worker 4) | 16, 21, 49 (worker 4) |
| half | 28 of 32 | 155, 598, 995 (worker 16) | 4.9, 40, 272 (worker 30) | 26, 33, 50 (worker 4) |
| three_quarters | 28 of 32 | 177, 840, 2212 (worker 3) | 6.6, 74, 506 (worker 30) | 35, 43, 49 (worker 30) |
| workday | 28 of 32 | 381, 1139, 1507 (worker 30) | 17, 142, 672 (worker 30) | 43, 50, 53 (worker 25) |
| burst | 28 of 32 | 635, 2933, 19399 (worker 4) | 17, 177, 942 (worker 4) | 44, 53, 70 (worker 4) |
| failover | 28 of 32 | 1229, 3654, 11928 (worker 4) | 47, 246, 1876 (worker 4) | 48, 54, 84 (worker 4) |
| relay_down | 28 of 32 | 2490, 10355, 37487 (worker 15) | 23, 289, 987 (worker 30) | 47, 53, 74 (worker 4) |
| restart | 28 of 32 | 684, 1925, 2851 (worker 3) | 16, 187, 991 (worker 30) | 45, 53, 75 (worker 4) |
| storm | 28 of 32 | 741, 1573, 4784 (worker 4) | 34, 193, 1032 (worker 30) | 48, 54, 77 (worker 4) |
| recovered | 28 of 32 | 475, 1180, 2212 (worker 4) | 38, 261, 1696 (worker 4) | 46, 54, 74 (worker 4) |
| silence | 28 of 32 | 692, 2982, 4719 (worker 30) | 25, 179, 1090 (worker 30) | 46, 53, 77 (worker 4) |
| resumed | 28 of 32 | 655, 1483, 2277 (worker 30) | 28, 249, 963 (worker 30) | 46, 53, 77 (worker 4) |
| slowed | 28 of 32 | 926, 1565, 2654 (worker 30) | 21, 238, 1237 (worker 30) | 47, 53, 83 (worker 4) |
| slow | 28 of 32 | 930, 2310, 3473 (worker 30) | 46, 224, 1147 (worker 30) | 49, 54, 77 (worker 4) |
| after_slow | 28 of 32 | 602, 1319, 2294 (worker 30) | 35, 266, 909 (worker 30) | 50, 54, 74 (worker 4) |
