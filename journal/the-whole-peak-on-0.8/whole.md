The run is **void**, with 2 violations. Of their boards, 1 are late, 0 lost and 0 unread. It had 1030363 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 284, 296, 316 (worker 49) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 85097 | 0.2, 2.8 | 21, 268 | 41, 510 | 442, 1343 | 774, 2900 | 778, 2998 | 16 | 74 |
| half | 192139 | 0.2, 4.7 | 26, 319 | 57, 545 | 557, 2023 | 819, 2884 | 819, 2949 | 24 | 94 |
| three_quarters | 292095 | 0.2, 4.0 | 34, 477 | 73, 688 | 623, 2195 | 905, 3441 | 905, 3523 | 32 | 108 |
| workday | 398547 | 0.2, 6.5 | 51, 1278 | 106, 1491 | 786, 3637 | 1032, 5669 | 1032, 6128 | 41 | 126 |
| burst | 402922 | 0.2, 6.7 | 54, 1630 | 117, 1483 | 795, 3064 | 1204, 12845 | 1204, 13304 | 43 | 132 |
| failover | 384055 | 0.2, 14 | 153, 8028 | 276, 6849 | 1516, 12190 | 2507, 52167 | 2523, 57672 | 41 | 127 |
| relay_down | 423522 | 0.2, 11 | 126, 11928 | 226, 24773 | 1147, 45613 | 2507, 60555 | 2523, 65798 | 43 | 124 |
| restart | 373459 | 0.3, 10 | 190, 11469 | 416, 37749 | 1360, 30540 | 3359, 48759 | 3375, 48759 | 43 | 171 |
| storm | 408753 | 0.3, 14 | 268, 12911 | 457, 22675 | 1253, 17170 | 2851, 51642 | 2851, 60817 | 50 | 171 |
| recovered | 412041 | 0.3, 12 | 299, 8061 | 537, 8520 | 1278, 12255 | 2753, 50594 | 2769, 52429 | 48 | 168 |
| silence | 391576 | 0.3, 14 | 590, 23593 | 860, 14680 | 1606, 24379 | 5800, 38011 | 5800, 38535 | 45 | 143 |
| resumed | 407388 | 0.4, 20 | 901, 14156 | 1270, 11207 | 1614, 14156 | 6160, 22544 | 6193, 22675 | 47 | 179 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.5, 1.1, 1.2 (worker 225) | author_node at tokyo-1 |  |
| half | 0.5, 0.7, 1.1 (worker 117) | author_node at frankfurt-21 |  |
| three_quarters | 1.7, 2.2, 5.9 (worker 157) | author_node at frankfurt-21 |  |
| workday | 2.2, 6.3, 13 (worker 83) | viewer_node at frankfurt-21 through frankfurt-14 |  |
| burst | 4.4, 10, 53 (worker 225) | author_node at washington-5 |  |
| failover | 11, 33, 119 (worker 150) | author_node at sydney-5 |  |
| relay_down | 101, 123, 140 (worker 209) | author_node at tokyo-5 |  |
| restart | 86, 113, 137 (worker 209) | author_node at tokyo-5 | 9.4, 32, 73 (washington-8) |
| storm | 62, 78, 92 (worker 209) | author_node at tokyo-5 |  |
| recovered | 43, 58, 71 (worker 51) | author_node at tokyo-5 |  |
| silence | 32, 43, 52 (worker 208) | author_node at tokyo-5 |  |
| resumed | 15, 27, 33 (worker 185) | author_node at tokyo-5 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 26, 30, 46 (sao-paulo-25) | 9.9, 12, 16 (tokyo-17) | 3.9, 14, 32 (frankfurt-16) | 0.0, 4.2, 19 (tokyo-1) | 39, 58, 89 (sao-paulo-25) |
| half | 30, 35, 48 (sao-paulo-25) | 11, 14, 16 (sao-paulo-9) | 7.0, 20, 33 (frankfurt-16) | 0.0, 3.8, 16 (frankfurt-21) | 46, 70, 88 (sao-paulo-25) |
| three_quarters | 33, 40, 51 (sao-paulo-25) | 11, 14, 16 (sao-paulo-9) | 11, 22, 33 (tokyo-28) | 0.0, 3.2, 21 (washington-13) | 55, 75, 93 (tokyo-28) |
| workday | 38, 45, 56 (sao-paulo-25) | 12, 14, 16 (sao-paulo-9) | 15, 25, 36 (washington-21) | 0.0, 3.4, 21 (frankfurt-21) | 65, 86, 97 (washington-21) |
| burst | 39, 46, 55 (sao-paulo-25) | 12, 15, 16 (sao-paulo-9) | 17, 26, 42 (sydney-8) | 0.0, 2.7, 27 (tokyo-8) | 69, 88, 99 (tokyo-8) |
| failover | 45, 53, 63 (tokyo-28) | 12, 14, 17 (tokyo-26) | 20, 34, 41 (frankfurt-5) | 0.0, 2.2, 22 (frankfurt-21) | 79, 97, 99 (sydney-5) |
| relay_down | 44, 48, 54 (frankfurt-5) | 12, 14, 16 (tokyo-26) | 24, 36, 43 (sao-paulo-5) | 0.0, 2.8, 24 (frankfurt-21) | 83, 96, 100 (frankfurt-16) |
| restart | 48, 54, 66 (frankfurt-5) | 15, 21, 28 (washington-1) | 21, 37, 46 (sao-paulo-20) | 0.0, 4.2, 24 (frankfurt-21) | 87, 99, 108 (frankfurt-15) |
| storm | 48, 54, 69 (sao-paulo-5) | 13, 15, 17 (tokyo-7) | 24, 36, 42 (tokyo-16) | 0.3, 3.4, 24 (washington-13) | 89, 98, 100 (frankfurt-16) |
| recovered | 47, 53, 75 (sao-paulo-16) | 13, 14, 17 (tokyo-7) | 28, 38, 43 (frankfurt-24) | 0.6, 6.8, 24 (tokyo-8) | 92, 98, 100 (tokyo-8) |
| silence | 46, 52, 63 (washington-8) | 12, 14, 17 (washington-16) | 30, 40, 43 (washington-31) | 1.3, 100, 196 (tokyo-21) | 97, 100, 197 (tokyo-21) |
| resumed | 47, 53, 62 (sao-paulo-4) | 13, 15, 17 (tokyo-19) | 33, 40, 44 (washington-23) | 1.5, 9.4, 147 (tokyo-28) | 97, 99, 231 (tokyo-19) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 50 | 21 | 3.3 | 2.8, 10, 51 (sao-paulo-25) | 39, 152, 268 (frankfurt-21) | 0.0, 0.0, 0.0 | 11827, 12943, 14483 (sydney-14) |
| half | 61 | 29 | 3.3 | 4.9, 9.9, 96 (sao-paulo-25) | 40, 137, 247 (frankfurt-21) | 0.0, 0.0, 0.0 | 11738, 12827, 14474 (tokyo-17) |
| three_quarters | 69 | 35 | 3.3 | 5.9, 13, 63 (sao-paulo-25) | 38, 113, 248 (frankfurt-21) | 0.0, 0.0, 0.0 | 11951, 12703, 13818 (sydney-14) |
| workday | 80 | 42 | 3.2 | 6.2, 16, 86 (sao-paulo-25) | 25, 106, 259 (frankfurt-21) | 0.0, 0.0, 17 (sydney-6) | 12174, 13301, 14202 (washington-8) |
| burst | 84 | 45 | 3.3 | 6.8, 19, 70 (tokyo-8) | 24, 100, 265 (frankfurt-21) | 0.0, 0.0, 0.0 | 12253, 13286, 14621 (washington-8) |
| failover | 81 | 44 | 2.3 | 8.1, 35, 130 (frankfurt-16) | 26, 78, 250 (sydney-6) | 0.0, 0.0, 80 (sao-paulo-25) | 12165, 13886, 16142 (tokyo-16) |
| relay_down | 77 | 44 | 2.5 | 9.5, 39, 169 (sao-paulo-8) | 23, 89, 262 (frankfurt-21) | 0.0, 0.0, 23 (frankfurt-5) | 13089, 14843, 16625 (tokyo-30) |
| restart | 108 | 61 | 2.5 | 15, 94, 295 (frankfurt-21) | 20, 100, 275 (frankfurt-21) | 0.0, 0.0, 681 (sao-paulo-5) | 12511, 14794, 16625 (tokyo-26) |
| storm | 109 | 58 | 3.1 | 13, 60, 231 (tokyo-5) | 28, 81, 246 (frankfurt-21) | 0.0, 0.0, 220 (tokyo-5) | 13222, 15732, 16624 (frankfurt-7) |
| recovered | 108 | 57 | 3.0 | 16, 58, 330 (frankfurt-16) | 32, 146, 253 (frankfurt-21) | 0.0, 0.0, 121 (frankfurt-16) | 13382, 15706, 16625 (frankfurt-27) |
| silence | 89 | 51 | 2.1 | 24, 87, 20061 (tokyo-30) | 32, 128, 249 (frankfurt-21) | 0.0, 140, 484 (tokyo-16) | 13541, 16185, 16625 (washington-2) |
| resumed | 114 | 63 | 3.2 | 39, 134, 547 (tokyo-1) | 34, 118, 239 (frankfurt-21) | 0.0, 5.2, 163 (frankfurt-16) | 11509, 15735, 16623 (washington-29) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 89%, viewer_node 6.7%, author_moving 3.3% | tokyo-1 35%, sao-paulo-25 23%, washington-9 20% | author_node at tokyo-1 29%, author_node at sao-paulo-25 21%, author_node at washington-9 through washington-16 20% |
| half | author_node 74%, viewer_node 11%, detour 5.8% | tokyo-1 11%, frankfurt-21 11%, sydney-6 9.0% | author_node at frankfurt-21 8.9%, author_node at sydney-6 7.7%, author_node at sao-paulo-25 5.4% |
| three_quarters | author_node 76%, viewer_node 11%, detour 5.4% | frankfurt-21 18%, frankfurt-14 8.2%, frankfurt-12 7.8% | author_node at frankfurt-21 12%, author_node at frankfurt-14 8.2%, author_node at frankfurt-12 7.1% |
| workday | author_node 60%, viewer_node 16%, author_moving 15% | sao-paulo-21 29%, frankfurt-13 13%, washington-16 11% | author_node at sao-paulo-21 24%, author_node at frankfurt-13 7.2%, author_node at washington-16 6.8% |
| burst | author_node 37%, viewer_node 29%, viewer_moving 16% | sydney-8 15%, washington-16 14%, sao-paulo-27 8.8% | author_node at sydney-8 14%, author_node at washington-16 5.9%, author_device 5.3% |
| failover | author_node 38%, author_moving 30%, viewer_node 11% | sao-paulo-16 36%, frankfurt-4 31%, frankfurt-21 6.5% | author_node at sao-paulo-16 29%, author_moving at frankfurt-4 23%, author_device 9.3% |
| relay_down | author_node 24%, viewer_node 23%, author_moving 20% | sao-paulo-16 18%, sao-paulo-5 17%, tokyo-5 9.9% | author_device 13%, author_moving at sao-paulo-5 6.3%, author_node at sao-paulo-16 6.3% |
| restart | author_node 27%, viewer_node 26%, author_device 16% | tokyo-5 14%, sao-paulo-5 11%, frankfurt-8 9.9% | author_device 16%, author_node at tokyo-5 8.0%, author_node at sydney-8 8.0% |
| storm | viewer_moving 25%, viewer_node 24%, author_moving 19% | tokyo-5 28%, sydney-8 14%, sydney-16 9.7% | author_device 14%, author_node at sydney-8 8.3%, viewer_moving at tokyo-5 5.5% |
| recovered | viewer_moving 43%, author_moving 21%, viewer_node 21% | tokyo-5 32%, frankfurt-19 14%, tokyo-6 6.6% | viewer_moving at tokyo-5 16%, author_moving at frankfurt-19 9.0%, author_node at tokyo-5 4.3% |
| silence | viewer_node 30%, viewer_moving 23%, author_node 18% | tokyo-5 16%, sydney-19 14%, sydney-13 11% | author_device 11%, viewer_moving at tokyo-5 7.8%, author_node at frankfurt-19 7.3% |
| resumed | viewer_node 37%, viewer_moving 26%, author_moving 20% | sydney-19 18%, tokyo-5 13%, sydney-6 10% | viewer_node at sydney-19 10%, author_moving at sydney-6 8.2%, author_device 6.1% |

Why devices moved, and what took those that are away to another region's relay.

| Phase | Moves | Devices away at its end | Dials | Sessions restarted |
|---|---|---|---|---|
| warm_up | Board 21775, NewNetwork 14538, Nearer 3220, Overdue 189, Busy 169, Avoided 31 | Nearer 1192, SentAway 414, Avoided 318, Start 275, Overdue 242, Busy 172, Stuck 118, Closed 81, NewNetwork 41, Warned 3, Useless 2 | 129379 | 6741 |
| half | Board 68282, NewNetwork 29445, SentAway 5860, Warned 4313, Nearer 3532, Busy 1153, Avoided 552, Overdue 503, Stuck 1 | SentAway 5029, Warned 4084, Nearer 1344, Busy 1094, Overdue 326, Avoided 303, Start 191, Closed 81, NewNetwork 76, Stuck 38, Useless 1 | 373707 | 49934 |
| three_quarters | Board 68174, NewNetwork 29277, Nearer 18903, SentAway 15156, Busy 5750, Avoided 1810, Overdue 1146, Stuck 45 | SentAway 12131, Nearer 3378, Busy 3008, Avoided 853, Overdue 625, Start 181, NewNetwork 110, Closed 81, Stuck 47, Warned 7 | 371641 | 43870 |
| workday | Board 196242, Nearer 118842, NewNetwork 88050, SentAway 79612, Busy 35421, Avoided 20272, Overdue 13705, Stuck 2206, Warned 44, Closed 6 | SentAway 28433, Nearer 16380, Busy 10850, Avoided 5515, Overdue 3634, Stuck 1798, NewNetwork 719, Start 145, Closed 81, Warned 18 | 1340336 | 237249 |
| burst | Board 49692, Nearer 43873, NewNetwork 22354, SentAway 13843, Busy 11584, Avoided 7466, Overdue 2613, Stuck 1427 | SentAway 24778, Nearer 20235, Busy 10874, Avoided 6956, Overdue 2682, Stuck 1124, NewNetwork 708, Start 141, Closed 81, Warned 6 | 379383 | 87665 |
| failover | Closed 224721, Nearer 31528, Board 25289, SentAway 22637, Busy 15580, NewNetwork 14033, Overdue 10589, Avoided 3245, Stuck 1444, Warned 98 | Closed 178671, SentAway 31157, Nearer 24716, Busy 16556, Overdue 9788, Avoided 5210, NewNetwork 3919, Stuck 2036, Warned 93, Start 61 | 536922 | 20015 |
| relay_down | Nearer 215073, Board 114142, Stuck 72889, NewNetwork 58731, Busy 53085, Overdue 34691, SentAway 27614, Avoided 14298, Closed 869, Warned 131, Useless 1 | Closed 100490, Nearer 85718, Stuck 38148, Busy 24508, SentAway 15709, NewNetwork 12586, Overdue 11105, Avoided 6780, Warned 82, Start 61, Useless 1 | 1759222 | 35319 |
| restart | Nearer 12937, Busy 7509, Board 7461, Stuck 7430, NewNetwork 4704, SentAway 3360, Overdue 1693, Avoided 1206, Closed 31 | Closed 97216, Nearer 87203, Stuck 39521, Busy 28510, SentAway 17571, NewNetwork 12727, Overdue 11121, Avoided 6936, Warned 82, Start 61, Useless 1 | 147054 | 3432 |
| storm | Nearer 434753, Stuck 121229, NewNetwork 115728, Busy 109434, Board 108655, SentAway 98496, Overdue 35429, Avoided 30716, Closed 445, Useless 68, Wanted 28 | Nearer 91094, Stuck 53938, Busy 37432, SentAway 29901, NewNetwork 13188, Avoided 11533, Closed 10674, Overdue 6974, Start 58, Warned 47, Useless 19, Wanted 3 | 3514953 | 822627 |
| recovered | Nearer 190395, Board 58591, Busy 54734, Stuck 49081, SentAway 39964, NewNetwork 29080, Avoided 20009, Overdue 11971, Closed 24, Useless 6, Wanted 1 | Nearer 108253, Stuck 53226, Busy 38426, SentAway 34743, Avoided 13373, NewNetwork 12823, Overdue 9138, Closed 6421, Start 58, Warned 37, Useless 17, Wanted 3 | 1539837 | 242568 |
| silence | Nearer 155523, Warned 123597, Overdue 91432, Stuck 50464, Board 43943, NewNetwork 27421, Busy 23502, SentAway 9734, Avoided 8966, Closed 2726 | Nearer 111091, Warned 100290, Overdue 61231, Stuck 60515, Busy 26376, SentAway 22013, NewNetwork 19555, Avoided 8103, Closed 6075, Start 57, Useless 11, Wanted 1 | 1819490 | 332077 |
| resumed | Nearer 128456, Stuck 79153, Busy 45656, Overdue 26346, Board 26069, NewNetwork 22643, SentAway 21266, Avoided 3664, Closed 1106, Warned 79, NoMajority 65, Wanted 2 | Nearer 125265, Stuck 92221, Overdue 56516, Warned 56119, Busy 45792, SentAway 25563, NewNetwork 23681, Avoided 6361, Closed 5436, Start 57, NoMajority 56, Useless 4, Wanted 2 | 1646298 | 343831 |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 206 of 237 | 93, 257, 1081 (worker 143) | 2.3, 15, 113 (worker 117) | 15, 19, 62 (worker 24) |
| half | 208 of 237 | 203, 510, 3441 (worker 173) | 3.2, 30, 170 (worker 225) | 26, 30, 38 (worker 222) |
| three_quarters | 208 of 237 | 268, 700, 1655 (worker 63) | 6.4, 52, 254 (worker 225) | 33, 37, 48 (worker 24) |
| workday | 208 of 237 | 598, 2212, 14483 (worker 2) | 17, 113, 414 (worker 52) | 41, 45, 51 (worker 212) |
| burst | 208 of 237 | 557, 3031, 18219 (worker 25) | 16, 93, 967 (worker 25) | 42, 48, 67 (worker 25) |
| failover | 208 of 237 | 2785, 9634, 42729 (worker 5) | 47, 169, 1442 (worker 25) | 44, 49, 80 (worker 25) |
| relay_down | 208 of 237 | 5112, 18743, 58982 (worker 124) | 22, 133, 897 (worker 109) | 43, 48, 74 (worker 25) |
| restart | 205 of 237 | 3965, 24642, 52953 (worker 5) | 19, 109, 852 (worker 109) | 43, 48, 76 (worker 25) |
| storm | 208 of 237 | 8454, 19137, 62652 (worker 49) | 52, 234, 1442 (worker 109) | 48, 50, 73 (worker 25) |
| recovered | 208 of 237 | 4620, 19399, 68157 (worker 46) | 53, 245, 1409 (worker 49) | 48, 50, 73 (worker 25) |
| silence | 208 of 237 | 10027, 28443, 47448 (worker 122) | 52, 248, 1044 (worker 117) | 48, 50, 71 (worker 25) |
| resumed | 208 of 237 | 8847, 17826, 31195 (worker 159) | 78, 348, 1303 (worker 234) | 48, 50, 75 (worker 25) |
