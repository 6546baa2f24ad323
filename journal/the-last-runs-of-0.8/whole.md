The run is valid, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 1032362 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 148, 151, 158 (worker 228) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 85194 | 0.2, 2.7 | 13, 87 | 30, 155 | 391, 1212 | 688, 1401 | 688, 1401 | 16 | 62 |
| half | 192526 | 0.2, 5.8 | 14, 148 | 34, 214 | 434, 1270 | 709, 1638 | 709, 1679 | 24 | 78 |
| three_quarters | 290578 | 0.2, 3.7 | 17, 197 | 40, 289 | 442, 1286 | 733, 1860 | 733, 1860 | 31 | 87 |
| workday | 398802 | 0.2, 3.5 | 23, 256 | 51, 393 | 475, 1360 | 774, 2277 | 774, 2327 | 39 | 100 |
| burst | 402046 | 0.2, 3.9 | 26, 369 | 60, 522 | 512, 2441 | 831, 14418 | 831, 14615 | 40 | 105 |
| failover | 398558 | 0.2, 4.2 | 48, 1475 | 107, 1556 | 1294, 11862 | 1155, 17695 | 1155, 18481 | 42 | 104 |
| relay_down | 426972 | 0.2, 10 | 42, 3670 | 82, 7143 | 590, 42992 | 1081, 45875 | 1081, 48497 | 42 | 97 |
| restart | 404479 | 0.2, 6.4 | 59, 5734 | 174, 17957 | 618, 15991 | 1130, 35389 | 1130, 38273 | 44 | 150 |
| storm | 409965 | 0.2, 7.1 | 46, 2408 | 117, 6816 | 569, 11993 | 983, 18088 | 983, 20054 | 50 | 132 |
| recovered | 410116 | 0.2, 4.4 | 35, 444 | 75, 631 | 537, 2277 | 856, 4325 | 856, 4489 | 46 | 122 |
| silence | 405228 | 0.2, 10 | 54, 2966 | 111, 2556 | 1122, 6685 | 1360, 13894 | 1368, 15270 | 46 | 105 |
| resumed | 411265 | 0.2, 10 | 62, 1581 | 152, 1589 | 602, 2736 | 1139, 7635 | 1139, 8192 | 53 | 142 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.2, 0.4, 0.5 (worker 69) | author_node at frankfurt-28 |  |
| half | 0.3, 0.5, 0.8 (worker 222) | author_node at sao-paulo-16 |  |
| three_quarters | 0.3, 0.4, 0.6 (worker 24) | author_node at sao-paulo-12 through sao-paulo-14 |  |
| workday | 0.6, 0.7, 7.9 (worker 148) | viewer_node at sao-paulo-27 |  |
| burst | 4.1, 5.7, 20 (worker 200) | author_node at frankfurt-24 |  |
| failover | 3.8, 6.2, 22 (worker 117) | viewer_moving at frankfurt-24 |  |
| relay_down | 38, 51, 61 (worker 113) | author_node at frankfurt-22 |  |
| restart | 29, 44, 56 (worker 230) | author_node at sao-paulo-22 through sao-paulo-2 | 6.3, 9.2, 32 (washington-22) |
| storm | 0.8, 6.3, 12 (worker 104) | author_node at frankfurt-22 |  |
| recovered | 3.0, 6.8, 29 (worker 201) | author_node at tokyo-24 |  |
| silence | 2.2, 5.7, 25 (worker 127) | viewer_node at sydney-24 |  |
| resumed | 1.2, 2.1, 11 (worker 127) | viewer_node at sydney-24 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 22, 26, 32 (tokyo-6) | 8.9, 12, 14 (washington-22) | 2.6, 9.1, 22 (sao-paulo-16) | 0.0, 0.0, 10 (washington-13) | 31, 44, 65 (sao-paulo-16) |
| half | 25, 30, 36 (tokyo-6) | 11, 13, 16 (washington-22) | 5.2, 12, 27 (washington-10) | 0.0, 0.0, 14 (washington-10) | 39, 52, 76 (washington-10) |
| three_quarters | 28, 32, 38 (tokyo-6) | 11, 13, 18 (sao-paulo-12) | 7.0, 15, 26 (frankfurt-23) | 0.0, 0.0, 12 (sydney-24) | 43, 56, 78 (sydney-24) |
| workday | 31, 35, 43 (tokyo-6) | 11, 13, 15 (tokyo-30) | 10, 18, 30 (sydney-24) | 0.0, 0.0, 12 (sydney-24) | 50, 63, 88 (sydney-24) |
| burst | 32, 36, 46 (tokyo-6) | 11, 14, 16 (washington-27) | 11, 22, 32 (sydney-24) | 0.0, 1.4, 22 (sao-paulo-16) | 53, 70, 95 (sao-paulo-16) |
| failover | 37, 48, 59 (sao-paulo-24) | 12, 14, 17 (sao-paulo-24) | 14, 24, 46 (frankfurt-24) | 0.0, 0.7, 24 (sao-paulo-16) | 63, 85, 99 (sao-paulo-27) |
| relay_down | 36, 41, 48 (sao-paulo-24) | 12, 14, 18 (frankfurt-11) | 16, 25, 39 (frankfurt-22) | 0.0, 0.9, 20 (sao-paulo-22) | 61, 77, 98 (frankfurt-16) |
| restart | 43, 49, 56 (washington-5) | 15, 23, 31 (washington-4) | 15, 28, 43 (tokyo-22) | 0.0, 0.7, 18 (sao-paulo-16) | 76, 88, 103 (frankfurt-22) |
| storm | 38, 44, 52 (frankfurt-2) | 12, 14, 17 (sao-paulo-13) | 18, 26, 39 (tokyo-22) | 0.0, 1.2, 18 (sao-paulo-27) | 67, 86, 98 (frankfurt-22) |
| recovered | 35, 42, 52 (frankfurt-22) | 12, 14, 16 (tokyo-10) | 15, 25, 39 (washington-27) | 0.0, 0.1, 20 (sao-paulo-27) | 59, 79, 96 (washington-2) |
| silence | 35, 45, 50 (sydney-9) | 11, 14, 17 (frankfurt-7) | 14, 29, 42 (sydney-2) | 0.0, 21, 100 (tokyo-21) | 65, 98, 101 (tokyo-21) |
| resumed | 40, 47, 57 (tokyo-6) | 13, 15, 17 (sao-paulo-15) | 18, 28, 39 (washington-18) | 0.0, 3.1, 134 (tokyo-8) | 71, 94, 216 (tokyo-8) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 41 | 17 | 3.5 | 2.2, 4.7, 24 (sao-paulo-16) | 25, 122, 250 (sao-paulo-16) | 0.0, 0.0, 0.0 | 11864, 12683, 14260 (sydney-12) |
| half | 50 | 24 | 3.6 | 2.5, 5.4, 28 (washington-10) | 26, 104, 229 (washington-10) | 0.0, 0.0, 0.0 | 11856, 12525, 13773 (sydney-12) |
| three_quarters | 55 | 28 | 3.5 | 2.7, 6.1, 23 (sao-paulo-16) | 20, 86, 215 (sao-paulo-16) | 0.0, 0.0, 0.0 | 11997, 12527, 13474 (sydney-12) |
| workday | 63 | 34 | 3.6 | 4.0, 6.8, 30 (sydney-24) | 23, 68, 202 (sao-paulo-27) | 0.0, 0.0, 8.9 (sao-paulo-27) | 11982, 12981, 13116 (washington-27) |
| burst | 65 | 36 | 3.7 | 4.9, 9.9, 98 (sao-paulo-16) | 20, 107, 246 (sao-paulo-16) | 0.0, 0.0, 0.0 | 11987, 12994, 13240 (washington-27) |
| failover | 65 | 37 | 2.5 | 5.9, 10, 207 (frankfurt-24) | 12, 66, 257 (sao-paulo-16) | 0.0, 0.0, 126 (frankfurt-24) | 11754, 13261, 15353 (tokyo-16) |
| relay_down | 59 | 35 | 3.1 | 5.8, 9.4, 116 (sao-paulo-22) | 17, 65, 246 (sao-paulo-22) | 0.0, 0.0, 331 (sao-paulo-22) | 12305, 14339, 16624 (frankfurt-27) |
| restart | 90 | 57 | 3.4 | 8.5, 19, 154 (frankfurt-22) | 12, 79, 237 (sao-paulo-16) | 0.0, 0.0, 508 (washington-16) | 11976, 14272, 16615 (frankfurt-27) |
| storm | 82 | 46 | 3.7 | 6.5, 12, 92 (frankfurt-22) | 21, 65, 238 (sao-paulo-27) | 0.0, 0.0, 51 (frankfurt-22) | 12512, 14711, 16355 (washington-24) |
| recovered | 75 | 42 | 4.4 | 5.8, 11, 42 (sao-paulo-27) | 18, 66, 230 (sao-paulo-27) | 0.0, 0.0, 0.0 | 13034, 13453, 15659 (washington-16) |
| silence | 62 | 39 | 3.0 | 6.2, 44, 2873 (tokyo-28) | 13, 76, 235 (sao-paulo-27) | 0.0, 100, 351 (tokyo-22) | 13122, 13887, 16625 (washington-25) |
| resumed | 87 | 50 | 4.9 | 7.0, 30, 58 (sydney-25) | 12, 68, 199 (sao-paulo-27) | 0.0, 1.7, 6.3 (sao-paulo-27) | 12492, 14491, 16435 (washington-12) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 54%, viewer_node 18%, author_link 14% | tokyo-20 11%, sao-paulo-16 8.1%, sydney-23 6.9% | author_link 14%, author_node at tokyo-20 11%, author_device 8.6% |
| half | author_node 67%, viewer_node 17%, author_link 10% | washington-10 22%, tokyo-30 15%, sao-paulo-16 6.7% | author_node at washington-10 19%, author_node at tokyo-30 through tokyo-26 12%, author_link 10% |
| three_quarters | author_node 74%, viewer_node 9.3%, author_link 8.2% | frankfurt-23 21%, sao-paulo-26 6.0%, sao-paulo-16 4.4% | author_node at frankfurt-23 19%, author_link 8.2%, author_node at sao-paulo-26 5.3% |
| workday | author_node 70%, detour 9.3%, viewer_node 9.0% | sao-paulo-27 16%, sao-paulo-22 6.7%, sydney-24 6.6% | author_node at sao-paulo-27 11%, author_node at sydney-16 6.1%, author_node at sydney-24 5.9% |
| burst | author_node 39%, viewer_node 25%, author_device 17% | sao-paulo-16 12%, frankfurt-24 11%, sao-paulo-27 8.3% | author_device 17%, author_node at frankfurt-24 8.6%, viewer_node at sao-paulo-27 through sao-paulo-28 5.3% |
| failover | author_node 47%, viewer_node 21%, viewer_moving 14% | frankfurt-24 46%, frankfurt-20 18%, sao-paulo-16 16% | viewer_node at frankfurt-24 18%, author_node at frankfurt-24 17%, author_node at frankfurt-20 17% |
| relay_down | author_node 45%, author_moving 17%, viewer_node 17% | frankfurt-22 33%, sao-paulo-21 15%, frankfurt-16 11% | author_node at frankfurt-22 19%, author_device 12%, author_node at frankfurt-16 9.7% |
| restart | author_node 33%, author_moving 20%, viewer_node 20% | frankfurt-22 47%, tokyo-22 20%, sao-paulo-24 8.3% | author_device 18%, author_node at tokyo-22 14%, author_moving at frankfurt-22 14% |
| storm | author_node 43%, author_moving 18%, viewer_node 17% | frankfurt-22 27%, tokyo-22 23%, sao-paulo-24 19% | author_node at sao-paulo-24 13%, author_device 12%, author_node at tokyo-22 12% |
| recovered | author_node 62%, detour 16%, viewer_node 13% | tokyo-22 16%, tokyo-24 15%, frankfurt-22 7.0% | author_node at tokyo-24 12%, author_node at tokyo-22 6.1%, author_node at tokyo-29 5.0% |
| silence | author_node 35%, author_moving 22%, viewer_node 21% | sydney-9 15%, sydney-24 13%, sydney-2 12% | author_node at sydney-9 14%, author_node at sydney-16 7.4%, author_moving at sydney-17 7.0% |
| resumed | author_node 41%, viewer_node 26%, author_moving 22% | sydney-9 37%, sydney-25 14%, sydney-24 9.8% | author_moving at sydney-9 16%, author_node at sydney-9 16%, author_node at sydney-16 9.2% |

Why devices moved, and what took those that are away to another region's relay.

| Phase | Moves | Devices away at its end | Dials | What for | Sessions restarted |
|---|---|---|---|---|---|
| warm_up | Board 21204, NewNetwork 14686, Home 68, Overdue 1 | NewNetwork 25, Start 12, SentAway 7, Overdue 1, Home 1 | 110725 | StandbySpreads 29899, Board 21625, StandbyFollows 20177, NewNetwork 15034, Nearer 6913, Standby 3793, BetterStandby 1962, Home 58 | 0 |
| half | Board 69321, NewNetwork 29398, Home 307, Overdue 257, Stuck 2 | Overdue 85, NewNetwork 40, Start 4, Stuck 1, SentAway 1 | 281343 | Board 69437, StandbyFollows 66214, StandbySpreads 49007, NewNetwork 29840, Standby 24836, Nearer 7384, BetterStandby 4109, Home 311, Overdue 29, Stuck 1 | 0 |
| three_quarters | Board 70515, NewNetwork 29533, Home 225, Overdue 20, Stuck 1 | Overdue 18, NewNetwork 18, Start 3, SentAway 1 | 273791 | Board 70690, StandbyFollows 65909, Standby 40530, StandbySpreads 36054, NewNetwork 29983, BetterStandby 4090, Nearer 2825, Home 212, Overdue 20, SecondOpinion 4, Stuck 1 | 0 |
| workday | Board 214193, NewNetwork 88188, Home 9105, SentAway 6335, Busy 3653, Overdue 2350, Nearer 1249, Avoided 1221, Stuck 454 | SentAway 2415, Overdue 1448, Busy 710, Avoided 310, Stuck 167, NewNetwork 71, Start 1 | 788590 | Board 216000, StandbyFollows 199585, Standby 138537, NewNetwork 89567, StandbySpreads 61145, BetterStandby 16602, Nearer 13873, Home 2855, SentAway 509, Busy 339, Overdue 221, Avoided 47, Stuck 38, SecondOpinion 6 | 0 |
| burst | Board 52829, NewNetwork 22092, SentAway 2366, Home 2016, Overdue 1420, Busy 1244, Avoided 1222, Warned 735, Nearer 604, Stuck 65, Closed 65 | SentAway 4499, Overdue 2052, Busy 1739, Avoided 812, Warned 725, Stuck 190, NewNetwork 98, Closed 63, Start 1 | 201096 | Board 54269, StandbyFollows 49806, Standby 34746, NewNetwork 22496, StandbySpreads 14587, Nearer 6089, Home 4145, BetterStandby 3361, Busy 219, SentAway 204, Overdue 180, Stuck 31, Avoided 24, Closed 9, SecondOpinion 4 | 55876 |
| failover | Closed 211072, Board 29344, Nearer 16418, NewNetwork 14578, Busy 9767, Home 7922, SentAway 3478, Overdue 2674, Stuck 2213, Warned 871, Avoided 740 | Closed 203213, Busy 5045, Overdue 3562, NewNetwork 2798, SentAway 2265, Warned 1271, Stuck 857, Avoided 494, Start 1, Home 1 | 242500 | Closed 53480, Board 32434, Nearer 27339, NewNetwork 16209, Standby 13153, StandbyFollows 12981, Busy 11812, Home 3799, Overdue 3669, SentAway 3195, Stuck 889, Avoided 714, BetterStandby 398, StandbySpreads 302, SecondOpinion 196 | 182754 |
| relay_down | Board 130490, NewNetwork 59272, Stuck 53571, Home 47591, Nearer 31084, Busy 24260, Overdue 9831, Avoided 9208, SentAway 5595, Warned 3425, Closed 19, Useless 2 | Closed 198602, Stuck 14569, Busy 13446, NewNetwork 7811, Overdue 3643, Avoided 3511, SentAway 3492, Warned 3124, Start 1, Home 1 | 809639 | Board 147316, NewNetwork 62974, Standby 55767, Home 51205, StandbyFollows 50218, Nearer 44351, Stuck 25495, Overdue 24334, Busy 17552, SentAway 3953, Avoided 3942, BetterStandby 1289, SecondOpinion 510, StandbySpreads 168, Useless 3, Closed 3 | 193013 |
| restart | Board 9685, NewNetwork 4596, Home 3328, Stuck 3289, Nearer 2595, Avoided 1033, Busy 840, Overdue 432, SentAway 54, Closed 20 | Closed 197956, Stuck 15032, Busy 13457, NewNetwork 7897, Avoided 3799, Overdue 3511, SentAway 3377, Warned 3074, Start 1, Home 1 | 58466 | Home 15641, Board 11863, NewNetwork 4776, Standby 4225, Nearer 3859, StandbyFollows 3669, Busy 2708, Stuck 2046, Overdue 1686, Avoided 492, SecondOpinion 65, BetterStandby 64, SentAway 13, StandbySpreads 12 | 4296 |
| storm | Home 284775, Board 157017, NewNetwork 116944, Stuck 52655, Nearer 31857, Busy 28168, Avoided 18208, SentAway 15673, Overdue 12517, Closed 57, Warned 7, Wanted 3, Useless 1 | Stuck 21309, Busy 13622, Avoided 5995, SentAway 5730, Overdue 3616, Closed 2755, Warned 2076, NewNetwork 781, Useless 1, Home 1 | 1533842 | Home 371488, Standby 322171, Board 191825, StandbyFollows 165917, NewNetwork 135958, Nearer 92660, StandbySpreads 81124, Stuck 47918, Busy 27370, Overdue 15206, BetterStandby 9155, SentAway 8722, Avoided 5556, SecondOpinion 1529, Wanted 12 | 381780 |
| recovered | Board 74400, Home 46376, NewNetwork 29777, Busy 7256, SentAway 6269, Avoided 5669, Nearer 5372, Stuck 1066, Overdue 1013 | Stuck 10624, Busy 6943, Avoided 3574, SentAway 2578, Overdue 1113, Closed 1107, Warned 1013, NewNetwork 269, Home 1 | 434160 | StandbySpreads 105724, Board 82655, StandbyFollows 72810, Standby 56373, Home 31748, NewNetwork 30568, Nearer 14462, BetterStandby 6019, Busy 1806, SentAway 1265, Stuck 794, Overdue 594, Avoided 360, SecondOpinion 7 | 70580 |
| silence | Warned 168751, Board 65626, Overdue 34345, NewNetwork 28376, Home 26069, Busy 18052, Nearer 15801, SentAway 3519, Avoided 1695, Stuck 1683, Closed 15 | Warned 162815, Overdue 27967, Busy 9195, Stuck 4446, NewNetwork 4192, SentAway 4011, Avoided 1529, Closed 359 | 426778 | Board 71474, Home 64167, NewNetwork 49112, StandbyFollows 46231, Overdue 42894, Standby 35510, Nearer 25661, StandbySpreads 24532, Busy 17109, BetterStandby 4845, Stuck 2637, Avoided 973, SentAway 960, SecondOpinion 200, Warned 7, Closed 2 | 90802 |
| resumed | Home 111321, Board 49505, Busy 25010, NewNetwork 23017, SentAway 14610, Nearer 11695, Stuck 9533, Overdue 3430, Avoided 3404, Closed 68, NoMajority 17, Wanted 2 | Warned 84732, Busy 14355, Overdue 12733, SentAway 6108, NewNetwork 2385, Avoided 2069, Stuck 1746, Closed 265, NoMajority 3, Wanted 1 | 503880 | Home 189279, Standby 62078, StandbyFollows 57012, Board 55535, NewNetwork 24911, Nearer 20981, Busy 20107, StandbySpreads 18017, Stuck 9230, SentAway 8150, Overdue 4461, BetterStandby 4156, Avoided 1692, SecondOpinion 104, NoMajority 47, Wanted 3 | 71429 |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 203 of 237 | 53, 111, 377 (worker 50) | 2.1, 6.7, 91 (worker 50) | 12, 15, 49 (worker 20) |
| half | 208 of 237 | 83, 187, 930 (worker 94) | 2.3, 14, 112 (worker 166) | 20, 24, 39 (worker 21) |
| three_quarters | 208 of 237 | 102, 254, 2163 (worker 91) | 3.1, 16, 770 (worker 91) | 26, 30, 42 (worker 22) |
| workday | 208 of 237 | 157, 391, 1475 (worker 104) | 6.8, 32, 219 (worker 228) | 31, 35, 47 (worker 139) |
| burst | 208 of 237 | 169, 471, 14418 (worker 25) | 6.7, 29, 1040 (worker 25) | 32, 37, 54 (worker 25) |
| failover | 208 of 237 | 453, 4030, 23331 (worker 97) | 18, 49, 397 (worker 25) | 34, 39, 62 (worker 25) |
| relay_down | 208 of 237 | 983, 8126, 42729 (worker 206) | 8.8, 35, 408 (worker 228) | 33, 37, 48 (worker 153) |
| restart | 207 of 237 | 383, 8847, 43778 (worker 74) | 6.2, 26, 210 (worker 74) | 33, 38, 71 (worker 20) |
| storm | 208 of 237 | 897, 8651, 29622 (worker 74) | 13, 47, 469 (worker 228) | 36, 41, 48 (worker 153) |
| recovered | 208 of 237 | 305, 598, 2376 (worker 127) | 9.9, 37, 399 (worker 228) | 35, 40, 48 (worker 153) |
| silence | 208 of 237 | 1262, 4391, 13894 (worker 127) | 13, 51, 541 (worker 188) | 36, 41, 48 (worker 153) |
| resumed | 208 of 237 | 700, 2507, 17170 (worker 127) | 15, 54, 532 (worker 167) | 38, 43, 48 (worker 195) |
