The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 131622 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 121, 157, 165 (worker 24) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 10599 | 0.2, 3.7 | 19, 225 | 52, 285 | 391, 1253 | 754, 1516 | 754, 1516 | 2.2 | 9.1 |
| half | 23880 | 0.2, 3.2 | 31, 811 | 95, 692 | 477, 1384 | 905, 2343 | 905, 2736 | 3.4 | 11 |
| three_quarters | 36745 | 0.2, 2.8 | 36, 1004 | 95, 582 | 489, 1417 | 918, 2654 | 918, 2654 | 4.3 | 12 |
| workday | 49883 | 0.2, 4.6 | 41, 844 | 146, 1171 | 782, 2621 | 1016, 4456 | 1016, 4588 | 5.5 | 15 |
| burst | 50914 | 0.2, 13 | 45, 3621 | 148, 782 | 610, 1696 | 1458, 22807 | 1466, 22938 | 5.4 | 16 |
| failover | 50765 | 0.2, 6.4 | 72, 979 | 158, 2392 | 1212, 4555 | 1540, 9110 | 1540, 9110 | 5.8 | 15 |
| relay_down | 53749 | 0.2, 3.8 | 46, 2458 | 93, 2605 | 623, 2245 | 1098, 6488 | 1098, 6947 | 5.9 | 14 |
| restart | 51183 | 0.2, 2.7 | 61, 618 | 209, 635 | 647, 1614 | 1180, 5702 | 1180, 5702 | 6.2 | 21 |
| storm | 50973 | 0.2, 5.3 | 55, 758 | 180, 905 | 635, 11862 | 1065, 5439 | 1065, 5505 | 6.7 | 18 |
| recovered | 50824 | 0.2, 5.8 | 44, 582 | 152, 811 | 569, 2343 | 987, 5603 | 987, 5800 | 6.6 | 17 |
| silence | 50706 | 0.2, 4.2 | 69, 1950 | 214, 1868 | 1196, 6160 | 1630, 10945 | 1630, 12583 | 6.3 | 16 |
| resumed | 51612 | 0.2, 6.0 | 74, 1090 | 223, 1196 | 815, 4014 | 1450, 8585 | 1483, 9306 | 7.2 | 20 |
| slowed | 51202 | 0.2, 3.9 | 100, 938 | 229, 1376 | 651, 2310 | 1212, 5734 | 1212, 5734 | 7.0 | 19 |
| slow | 49898 | 0.2, 7.1 | 137, 4489 | 303, 5079 | 905, 5145 | 1802, 21889 | 1810, 21889 | 6.9 | 19 |
| after_slow | 54358 | 0.2, 4.5 | 317, 3441 | 623, 3703 | 725, 4456 | 2425, 9765 | 2425, 9765 | 7.2 | 21 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.3, 0.4, 0.4 (worker 14) | author_node at frankfurt-1 |  |
| half | 1.1, 1.1, 1.6 (worker 35) | author_node at washington-2 |  |
| three_quarters | 0.6, 0.7, 0.8 (worker 32) | author_node at washington-2 |  |
| workday | 1.2, 1.3, 1.6 (worker 8) | author_node at tokyo-2 |  |
| burst | 1.8, 3.3, 7.3 (worker 4) | viewer_moving at frankfurt-1 |  |
| failover | 0.9, 1.2, 1.3 (worker 19) | author_node at sao-paulo-1 |  |
| relay_down | 0.9, 1.2, 1.8 (worker 3) | viewer_node at sao-paulo-3 through sao-paulo-1 |  |
| restart | 0.6, 0.8, 2.7 (worker 4) | viewer_key at sao-paulo-1 | 5.0, 20, 20 (washington-1) |
| storm | 1.1, 1.9, 2.7 (worker 21) | author_node at washington-2 |  |
| recovered | 4.4, 5.9, 10 (worker 17) | author_node at tokyo-2 |  |
| silence | 1.1, 1.6, 2.1 (worker 29) | author_node at tokyo-1 |  |
| resumed | 1.1, 1.3, 1.7 (worker 34) | author_node at frankfurt-1 through frankfurt-0 |  |
| slowed | 2.9, 3.1, 4.6 (worker 35) | author_node at tokyo-2 |  |
| slow | 4.7, 7.5, 9.1 (worker 31) | viewer_moving at washington-2 |  |
| after_slow | 3.1, 4.7, 6.5 (worker 31) | viewer_node at washington-2 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 20, 23, 27 (frankfurt-1) | 9.4, 11, 12 (sao-paulo-2) | 3.8, 21, 25 (washington-1) | 0.0, 5.6, 11 (washington-1) | 32, 59, 67 (washington-1) |
| half | 22, 27, 28 (frankfurt-1) | 12, 13, 14 (sao-paulo-1) | 9.6, 21, 27 (washington-2) | 0.0, 6.3, 18 (washington-2) | 43, 62, 80 (washington-2) |
| three_quarters | 25, 28, 29 (washington-0) | 11, 14, 15 (tokyo-2) | 9.0, 24, 26 (washington-1) | 0.0, 9.7, 14 (washington-1) | 45, 72, 78 (washington-2) |
| workday | 31, 35, 36 (sao-paulo-1) | 12, 13, 14 (washington-3) | 15, 25, 28 (frankfurt-1) | 0.0, 9.3, 21 (tokyo-2) | 58, 83, 88 (tokyo-2) |
| burst | 32, 38, 41 (sao-paulo-1) | 12, 15, 15 (sao-paulo-1) | 17, 25, 36 (frankfurt-1) | 0.0, 13, 22 (washington-1) | 63, 87, 92 (frankfurt-1) |
| failover | 38, 50, 58 (frankfurt-1) | 12, 15, 16 (frankfurt-2) | 18, 24, 30 (sao-paulo-1) | 0.0, 2.4, 13 (tokyo-2) | 69, 86, 97 (sao-paulo-1) |
| relay_down | 33, 44, 46 (sao-paulo-1) | 12, 15, 15 (frankfurt-0) | 18, 32, 32 (frankfurt-1) | 0.0, 2.7, 6.6 (sydney-1) | 68, 91, 92 (frankfurt-1) |
| restart | 43, 53, 54 (sao-paulo-2) | 16, 17, 24 (washington-0) | 19, 30, 40 (sao-paulo-1) | 0.0, 14, 18 (washington-1) | 81, 95, 98 (sao-paulo-1) |
| storm | 35, 43, 47 (frankfurt-1) | 13, 14, 15 (tokyo-3) | 20, 28, 30 (sao-paulo-1) | 0.0, 11, 21 (washington-1) | 71, 88, 92 (frankfurt-1) |
| recovered | 34, 41, 50 (frankfurt-2) | 13, 15, 17 (tokyo-1) | 20, 27, 32 (washington-3) | 0.0, 10, 23 (washington-2) | 72, 86, 95 (washington-2) |
| silence | 36, 45, 47 (sydney-3) | 13, 15, 16 (washington-1) | 20, 32, 35 (sydney-1) | 0.0, 10, 100 (tokyo-3) | 75, 94, 100 (tokyo-3) |
| resumed | 38, 45, 50 (tokyo-1) | 13, 16, 16 (washington-3) | 21, 34, 37 (washington-1) | 1.0, 17, 132 (tokyo-0) | 81, 96, 199 (tokyo-0) |
| slowed | 41, 54, 59 (frankfurt-1) | 12, 14, 18 (washington-3) | 18, 29, 34 (tokyo-2) | 0.0, 23, 57 (sydney-3) | 84, 97, 100 (tokyo-2) |
| slow | 39, 45, 48 (frankfurt-1) | 13, 14, 14 (washington-3) | 21, 36, 36 (tokyo-3) | 1.6, 22, 54 (washington-0) | 86, 97, 98 (washington-2) |
| after_slow | 40, 46, 49 (sao-paulo-2) | 12, 14, 17 (frankfurt-0) | 30, 40, 46 (washington-3) | 0.9, 18, 27 (tokyo-2) | 90, 98, 99 (washington-2) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 5.9 | 2.8 | 0.4 | 2.6, 14, 21 (washington-1) | 47, 216, 244 (washington-1) | 0.0, 0.0, 0.0 | 11754, 13142, 14615 (washington-3) |
| half | 6.6 | 4.0 | 0.4 | 5.2, 13, 34 (washington-2) | 101, 195, 248 (washington-2) | 0.0, 0.0, 0.0 | 12054, 13041, 14658 (washington-1) |
| three_quarters | 7.0 | 4.6 | 0.4 | 5.5, 14, 20 (washington-1) | 51, 196, 219 (washington-1) | 0.0, 0.0, 0.0 | 12259, 12992, 14423 (washington-1) |
| workday | 8.7 | 5.5 | 0.4 | 5.8, 16, 45 (tokyo-2) | 45, 185, 232 (tokyo-2) | 0.0, 0.0, 0.0 | 12627, 13001, 13278 (washington-2) |
| burst | 9.1 | 6.1 | 0.5 | 6.2, 19, 36 (tokyo-2) | 58, 203, 246 (washington-1) | 0.0, 0.0, 0.0 | 12607, 13067, 13362 (sydney-3) |
| failover | 9.2 | 5.6 | 0.3 | 7.3, 19, 49 (sao-paulo-1) | 56, 91, 150 (tokyo-2) | 0.0, 0.0, 0.0 | 12595, 14082, 14456 (sao-paulo-1) |
| relay_down | 7.8 | 5.5 | 0.4 | 6.5, 13, 19 (frankfurt-1) | 29, 115, 134 (sydney-1) | 0.0, 0.0, 0.0 | 12610, 15082, 15535 (frankfurt-2) |
| restart | 12 | 8.1 | 0.5 | 10, 27, 66 (washington-1) | 35, 164, 226 (washington-1) | 0.0, 0.0, 0.0 | 12386, 14518, 15567 (frankfurt-2) |
| storm | 11 | 7.0 | 0.5 | 6.6, 16, 38 (washington-1) | 40, 161, 232 (washington-1) | 0.0, 0.0, 0.0 | 12892, 14531, 15297 (washington-0) |
| recovered | 10 | 6.8 | 0.5 | 6.7, 19, 53 (washington-2) | 45, 184, 233 (washington-2) | 0.0, 0.0, 0.0 | 13338, 13696, 14888 (washington-3) |
| silence | 8.9 | 6.4 | 0.3 | 10, 48, 2232 (tokyo-2) | 38, 165, 261 (washington-2) | 0.0, 71, 105 (tokyo-2) | 13294, 14574, 15428 (washington-3) |
| resumed | 12 | 8.0 | 0.5 | 9.2, 73, 78 (washington-2) | 36, 152, 254 (washington-2) | 0.0, 1.7, 95 (sydney-1) | 13002, 14893, 15565 (washington-3) |
| slowed | 12 | 6.8 | 0.6 | 10, 77, 172 (washington-0) | 27, 171, 239 (tokyo-2) | 0.0, 0.0, 0.0 | 12974, 14795, 15449 (washington-3) |
| slow | 11 | 7.5 | 0.4 | 12, 28, 68 (washington-2) | 63, 180, 262 (tokyo-2) | 0.0, 0.0, 0.0 | 13180, 15219, 15687 (frankfurt-2) |
| after_slow | 12 | 8.1 | 0.4 | 24, 73, 93 (frankfurt-1) | 76, 205, 278 (tokyo-2) | 0.0, 0.0, 0.0 | 12825, 14833, 15240 (sydney-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | detour 63%, author_node 13%, viewer_node 13% | frankfurt-1 66%, washington-1 8.5%, sao-paulo-1 6.2% | detour at frankfurt-1 60%, viewer_node at washington-1 7.8%, author_node at frankfurt-1 6.1% |
| half | author_node 100%, author_moving 0.1%, viewer_node 0.1% | sydney-3 70%, sao-paulo-3 26%, washington-2 2.3% | author_node at sydney-3 70%, author_node at sao-paulo-3 26%, author_node at washington-2 2.2% |
| three_quarters | author_node 57%, viewer_node 34%, author_device 8.5% | frankfurt-3 36%, tokyo-3 33%, sao-paulo-3 12% | author_node at frankfurt-3 32%, author_node at tokyo-3 through tokyo-2 24%, author_device 8.5% |
| workday | author_node 76%, author_moving 14%, viewer_node 7.1% | sao-paulo-3 27%, tokyo-2 22%, washington-1 21% | author_node at sao-paulo-3 through sao-paulo-1 26%, author_node at tokyo-2 13%, author_node at frankfurt-1 8.9% |
| burst | viewer_node 36%, author_device 27%, viewer_moving 18% | frankfurt-1 32%, sydney-1 26%, sao-paulo-1 11% | author_device 27%, viewer_moving at frankfurt-1 18%, viewer_node at sydney-1 through sydney-2 14% |
| failover | author_node 65%, viewer_node 14%, viewer_moving 11% | frankfurt-1 44%, sao-paulo-1 41%, frankfurt-0 6.2% | author_node at sao-paulo-1 32%, author_node at frankfurt-1 21%, author_moving at frankfurt-1 9.8% |
| relay_down | author_node 71%, viewer_node 14%, author_moving 6.8% | sao-paulo-1 76%, sao-paulo-3 12%, frankfurt-1 6.8% | author_node at sao-paulo-1 67%, viewer_node at sao-paulo-3 through sao-paulo-1 12%, author_moving at sao-paulo-1 6.8% |
| restart | viewer_node 39%, author_node 38%, author_device 17% | frankfurt-1 37%, sydney-1 24%, sao-paulo-1 13% | author_device 17%, author_node at frankfurt-1 through frankfurt-0 13%, author_node at frankfurt-1 through frankfurt-3 11% |
| storm | author_node 55%, viewer_node 19%, author_device 15% | frankfurt-1 30%, sydney-1 15%, washington-1 8.9% | author_device 15%, author_node at frankfurt-1 15%, author_node at washington-2 7.5% |
| recovered | author_node 68%, author_moving 19%, viewer_node 7.6% | washington-2 49%, washington-3 9.9%, washington-1 5.6% | author_node at washington-2 23%, author_moving at washington-2 through washington-0 8.8%, author_node at washington-3 6.3% |
| silence | author_node 81%, viewer_moving 8.3%, author_device 5.1% | sydney-3 79%, tokyo-3 6.5%, sydney-1 3.4% | author_node at sydney-3 through sydney-1 77%, author_device 5.1%, viewer_moving at tokyo-3 through tokyo-0 3.5% |
| resumed | author_node 65%, viewer_node 28%, viewer_moving 3.9% | frankfurt-1 30%, sydney-1 28%, tokyo-3 22% | author_node at frankfurt-1 through frankfurt-2 25%, viewer_node at tokyo-3 through tokyo-0 22%, author_node at sydney-1 through sydney-2 19% |
| slowed | author_node 85%, viewer_node 12%, author_moving 3.0% | frankfurt-0 79%, tokyo-1 12%, tokyo-2 5.3% | author_node at frankfurt-0 79%, viewer_node at tokyo-1 through tokyo-2 12%, author_node at tokyo-2 5.0% |
| slow | author_node 71%, author_moving 9.8%, author_device 7.3% | sydney-2 56%, sydney-3 22%, washington-2 5.7% | author_node at sydney-2 48%, author_node at sydney-3 through sydney-2 20%, author_device 7.3% |
| after_slow | author_node 38%, viewer_node 36%, viewer_moving 19% | washington-2 37%, frankfurt-1 23%, sydney-3 15% | viewer_moving at washington-2 16%, viewer_node at sydney-3 through sydney-2 15%, author_node at frankfurt-1 through frankfurt-3 13% |

Why devices moved, and what took those that are away to another region's relay.

| Phase | Moves | Devices away at its end | Dials | Sessions restarted |
|---|---|---|---|---|
| warm_up | Board 2157, NewNetwork 1827, Nearer 1602 | SentAway 925, Start 383, Nearer 270, Avoided 87, Stuck 80, Busy 26, NewNetwork 5, Overdue 2 | 30711 | 0 |
| half | Board 6622, NewNetwork 3618, Nearer 1582, Overdue 60, Stuck 1 | Start 112, SentAway 82, Nearer 71, Stuck 15, Avoided 11, NewNetwork 10, Overdue 5 | 56254 | 0 |
| three_quarters | Board 6739, NewNetwork 3648, Nearer 431, Overdue 89, Closed 1 | Nearer 44, Start 43, NewNetwork 23, SentAway 5, Overdue 2, Avoided 1 | 44767 | 0 |
| workday | Board 20463, Nearer 19314, SentAway 14642, NewNetwork 10946, Busy 5239, Overdue 3685, Avoided 1678, Stuck 14 | Busy 2991, SentAway 2321, Overdue 863, Avoided 438, Nearer 429, NewNetwork 92, Start 27, Stuck 1 | 153404 | 0 |
| burst | Nearer 6311, Board 5272, SentAway 3064, NewNetwork 2849, Avoided 1273, Busy 748, Stuck 91, Overdue 66 | Busy 2486, SentAway 2437, Avoided 848, Nearer 782, Overdue 83, NewNetwork 62, Stuck 57, Start 21 | 41831 | 0 |
| failover | Closed 20600, SentAway 7961, Nearer 7128, Board 3136, NewNetwork 1848, Busy 828, Stuck 701, Overdue 249, Warned 184, Avoided 177 | Closed 18312, SentAway 4948, Nearer 3119, Busy 1315, Stuck 667, Avoided 473, NewNetwork 391, Overdue 191, Warned 167, Start 18 | 49760 | 0 |
| relay_down | Nearer 15733, Board 13494, NewNetwork 7427, SentAway 6336, Overdue 4876, Busy 684, Stuck 176, Avoided 110, Closed 18 | Closed 15246, Nearer 6134, SentAway 2407, Overdue 1765, NewNetwork 1536, Busy 694, Avoided 193, Warned 147, Stuck 60, Start 16 | 138205 | 0 |
| restart | Nearer 1843, Board 1162, NewNetwork 614, Overdue 11, Busy 7 | Closed 15121, Nearer 6868, NewNetwork 1529, Overdue 1441, SentAway 1382, Busy 607, Avoided 178, Warned 146, Stuck 57, Start 16 | 8362 | 83 |
| storm | Nearer 37537, Board 17721, NewNetwork 14691, Busy 8769, SentAway 3507, Avoided 957, Overdue 774, Stuck 29 | Nearer 2565, Busy 1015, Closed 822, SentAway 772, NewNetwork 603, Overdue 546, Avoided 147, Stuck 15, Start 10, Warned 5 | 223118 | 26911 |
| recovered | Board 7279, Nearer 7147, SentAway 5761, Busy 4520, NewNetwork 3779, Avoided 514, Overdue 304, Stuck 6 | SentAway 5352, Busy 3581, Nearer 1050, Closed 561, Avoided 252, Overdue 218, NewNetwork 193, Start 8, Stuck 7 | 85979 | 23098 |
| silence | Warned 20055, Nearer 8254, Board 5872, Overdue 5072, NewNetwork 3609, Busy 1742, SentAway 1206, Stuck 944, Avoided 893 | Warned 18292, SentAway 5023, Overdue 3649, Nearer 2650, Busy 2483, NewNetwork 754, Avoided 593, Closed 333, Stuck 219, Start 8 | 92346 | 0 |
| resumed | Nearer 18569, Busy 5560, Board 4633, NewNetwork 2901, SentAway 2600, Avoided 803, Stuck 684, Overdue 101 | Warned 9321, SentAway 5366, Busy 2682, Nearer 1942, Overdue 1432, Avoided 652, NewNetwork 407, Stuck 194, Closed 161, Start 8 | 95833 | 13141 |
| slowed | SentAway 3563, Nearer 2927, Busy 1146, Board 764, NewNetwork 554, Avoided 222, Overdue 12, Stuck 1 | SentAway 8418, Warned 7926, Busy 2562, Nearer 1745, Overdue 1217, Avoided 799, NewNetwork 366, Closed 141, Stuck 137, Start 7 | 13148 | 0 |
| slow | Nearer 25338, SentAway 19430, Overdue 9594, Board 7705, Busy 6640, NewNetwork 5526, Avoided 1862, Warned 172, Stuck 44 | SentAway 14071, Overdue 6844, Nearer 4532, Busy 4380, Warned 1886, Avoided 1164, NewNetwork 636, Closed 75, Stuck 39, Start 7 | 213209 | 28091 |
| after_slow | Nearer 9932, Busy 3768, SentAway 2031, Overdue 2025, Board 1419, NewNetwork 971, Avoided 229, Stuck 22, Warned 8 | SentAway 9619, Overdue 7035, Busy 6186, Nearer 3960, Warned 1843, Avoided 1000, NewNetwork 734, Closed 71, Stuck 45, Start 7 | 37239 | 6126 |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 31 of 36 | 94, 236, 299 (worker 19) | 2.3, 12, 20 (worker 12) | 13, 17, 23 (worker 18) |
| half | 32 of 36 | 197, 541, 1450 (worker 3) | 4.6, 33, 381 (worker 4) | 21, 28, 39 (worker 3) |
| three_quarters | 32 of 36 | 203, 774, 3228 (worker 3) | 3.1, 38, 102 (worker 11) | 25, 36, 48 (worker 3) |
| workday | 32 of 36 | 561, 1049, 2007 (worker 3) | 7.3, 27, 239 (worker 11) | 33, 38, 46 (worker 3) |
| burst | 32 of 36 | 334, 610, 13763 (worker 4) | 6.2, 20, 565 (worker 4) | 33, 40, 64 (worker 4) |
| failover | 32 of 36 | 705, 1237, 2343 (worker 4) | 8.6, 42, 252 (worker 11) | 36, 43, 63 (worker 4) |
| relay_down | 32 of 36 | 1991, 4391, 5374 (worker 3) | 7.0, 27, 168 (worker 11) | 34, 40, 64 (worker 4) |
| restart | 32 of 36 | 328, 434, 2048 (worker 4) | 6.2, 23, 276 (worker 4) | 34, 42, 73 (worker 4) |
| storm | 32 of 36 | 492, 1073, 2540 (worker 4) | 9.7, 62, 457 (worker 4) | 36, 42, 69 (worker 4) |
| recovered | 32 of 36 | 395, 709, 2490 (worker 13) | 10, 31, 283 (worker 4) | 36, 42, 71 (worker 4) |
| silence | 32 of 36 | 836, 1712, 3162 (worker 3) | 9.2, 81, 205 (worker 11) | 37, 42, 72 (worker 4) |
| resumed | 32 of 36 | 778, 1196, 2056 (worker 4) | 8.3, 45, 172 (worker 11) | 38, 43, 49 (worker 20) |
| slowed | 32 of 36 | 537, 922, 1163 (worker 1) | 7.5, 55, 121 (worker 11) | 38, 47, 67 (worker 3) |
| slow | 32 of 36 | 3572, 4948, 7078 (worker 31) | 12, 50, 222 (worker 11) | 40, 46, 49 (worker 20) |
| after_slow | 32 of 36 | 2327, 4719, 5538 (worker 33) | 12, 34, 119 (worker 11) | 41, 47, 52 (worker 3) |
