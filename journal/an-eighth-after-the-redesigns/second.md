The run is valid, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 131666 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 133, 174, 201 (worker 17) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, less its asker's absence | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|---|
| warm_up | 10628 | 0.2, 2.6 | 11, 309 | 34, 303 | 377, 1204 | 688, 1614 | 688, 1614 | 2.2 | 11 |
| half | 24233 | 0.2, 2.9 | 21, 303 | 40, 541 | 500, 1352 | 733, 2359 | 733, 2359 | 3.5 | 13 |
| three_quarters | 36574 | 0.2, 2.7 | 29, 367 | 68, 434 | 856, 1843 | 819, 3506 | 819, 3506 | 4.7 | 16 |
| workday | 49696 | 0.2, 3.2 | 32, 264 | 67, 430 | 537, 1434 | 807, 2884 | 807, 2982 | 5.7 | 18 |
| burst | 49272 | 0.2, 4.0 | 50, 5276 | 98, 1589 | 1130, 6914 | 2163, 110625 | 2163, 110625 | 5.8 | 20 |
| failover | 47680 | 0.3, 10 | 216, 7143 | 494, 5145 | 1851, 52167 | 4047, 94372 | 4047, 94372 | 6.1 | 19 |
| relay_down | 53801 | 0.2, 14 | 283, 25821 | 561, 22544 | 1352, 54264 | 4162, 78643 | 4194, 86508 | 6.2 | 19 |
| restart | 47718 | 0.2, 14 | 313, 37224 | 680, 34341 | 1712, 32637 | 4915, 58196 | 4915, 58196 | 6.8 | 25 |
| storm | 51299 | 0.3, 14 | 401, 20054 | 688, 12780 | 1475, 23069 | 5112, 44302 | 5145, 46662 | 7.7 | 26 |
| recovered | 51963 | 0.2, 11 | 311, 9503 | 541, 3981 | 1106, 18874 | 3621, 39584 | 3637, 46924 | 8.1 | 26 |
| silence | 51194 | 0.2, 12 | 256, 9830 | 424, 5112 | 1040, 21365 | 2982, 31195 | 2982, 32899 | 7.1 | 21 |
| resumed | 50210 | 0.2, 34 | 291, 1303 | 520, 2073 | 950, 5505 | 2589, 24904 | 2605, 31457 | 7.8 | 26 |
| slowed | 50641 | 0.3, 58 | 229, 5014 | 408, 6816 | 1122, 6685 | 3113, 35127 | 3113, 35127 | 8.0 | 25 |
| slow | 51501 | 0.2, 10 | 233, 5571 | 403, 2834 | 1180, 9372 | 2245, 25035 | 2245, 25428 | 8.0 | 25 |
| after_slow | 51148 | 0.2, 5.8 | 212, 1884 | 418, 1778 | 991, 4178 | 2212, 7897 | 2212, 7897 | 8.4 | 25 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.2, 0.4, 0.7 (worker 25) | author_node at frankfurt-3 |  |
| half | 0.6, 0.7, 0.8 (worker 35) | author_node at sao-paulo-3 |  |
| three_quarters | 0.5, 0.5, 0.6 (worker 22) | author_node at frankfurt-3 |  |
| workday | 0.7, 0.9, 1.2 (worker 34) | author_node at sao-paulo-3 through sao-paulo-0 |  |
| burst | 6.2, 6.8, 68 (worker 4) | author_node at washington-0 through washington-2 |  |
| failover | 9.5, 35, 83 (worker 4) | viewer_moving at frankfurt-0 through frankfurt-3 |  |
| relay_down | 36, 52, 105 (worker 4) | author_node at tokyo-0 through tokyo-3 |  |
| restart | 31, 37, 102 (worker 14) | author_node at tokyo-0 through tokyo-3 | 29, 48, 48 (washington-2) |
| storm | 6.3, 23, 57 (worker 14) | author_node at tokyo-0 through tokyo-3 |  |
| recovered | 12, 29, 41 (worker 18) | author_node at frankfurt-0 through frankfurt-3 |  |
| silence | 7.6, 29, 50 (worker 28) | author_node at frankfurt-0 |  |
| resumed | 3.3, 14, 37 (worker 18) | author_node at tokyo-0 through tokyo-2 |  |
| slowed | 13, 17, 36 (worker 35) | author_node at tokyo-0 through tokyo-2 |  |
| slow | 3.8, 6.0, 15 (worker 9) | viewer_node at washington-0 through washington-2 |  |
| after_slow | 1.1, 1.5, 5.3 (worker 4) | viewer_moving at washington-0 through washington-3 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 31, 36, 44 (sydney-3) | 9.8, 12, 14 (sydney-2) | 4.8, 15, 20 (frankfurt-0) | 0.0, 0.6, 1.3 (sao-paulo-3) | 42, 64, 70 (washington-0) |
| half | 34, 39, 49 (sydney-3) | 12, 14, 15 (sydney-2) | 9.9, 22, 30 (sao-paulo-3) | 0.0, 4.0, 15 (washington-3) | 56, 77, 86 (sao-paulo-3) |
| three_quarters | 39, 44, 56 (sydney-3) | 13, 14, 15 (sydney-2) | 16, 22, 31 (washington-3) | 0.0, 6.5, 12 (sao-paulo-3) | 68, 84, 90 (washington-3) |
| workday | 40, 45, 52 (sydney-3) | 13, 14, 15 (sydney-2) | 19, 25, 27 (sydney-2) | 0.0, 5.0, 8.8 (sydney-2) | 73, 87, 88 (sydney-2) |
| burst | 42, 52, 58 (washington-0) | 14, 16, 17 (sao-paulo-0) | 19, 26, 29 (sao-paulo-2) | 0.0, 6.6, 29 (sao-paulo-3) | 75, 91, 94 (sao-paulo-0) |
| failover | 49, 62, 67 (tokyo-0) | 12, 15, 16 (sydney-2) | 20, 30, 34 (sydney-2) | 0.9, 11, 19 (sao-paulo-2) | 88, 99, 100 (tokyo-0) |
| relay_down | 51, 63, 68 (sao-paulo-0) | 12, 13, 17 (sydney-2) | 24, 34, 34 (sydney-2) | 0.7, 7.8, 13 (frankfurt-0) | 95, 99, 100 (tokyo-0) |
| restart | 54, 65, 67 (sydney-0) | 11, 21, 23 (washington-0) | 19, 35, 43 (sao-paulo-3) | 0.4, 5.6, 11 (frankfurt-0) | 96, 101, 102 (frankfurt-0) |
| storm | 56, 68, 74 (sao-paulo-0) | 10, 12, 16 (sydney-2) | 25, 32, 35 (sydney-2) | 1.0, 5.8, 8.1 (sao-paulo-2) | 97, 99, 99 (tokyo-0) |
| recovered | 62, 75, 78 (sao-paulo-0) | 9.3, 11, 15 (sydney-2) | 21, 29, 33 (sydney-2) | 1.0, 2.1, 4.7 (sao-paulo-2) | 98, 99, 100 (washington-0) |
| silence | 57, 71, 73 (sydney-0) | 9.1, 11, 14 (sydney-2) | 20, 33, 39 (sydney-2) | 0.9, 100, 100 (tokyo-0) | 98, 101, 101 (tokyo-0) |
| resumed | 61, 74, 77 (sao-paulo-0) | 9.6, 11, 14 (sydney-2) | 20, 28, 29 (sydney-2) | 0.5, 2.4, 7.0 (tokyo-0) | 98, 99, 100 (washington-0) |
| slowed | 61, 69, 75 (sydney-0) | 9.7, 10, 15 (sydney-2) | 21, 33, 35 (frankfurt-1) | 0.4, 5.5, 67 (sydney-3) | 98, 100, 110 (sydney-3) |
| slow | 59, 65, 68 (sydney-0) | 9.7, 12, 13 (sydney-2) | 22, 28, 32 (sydney-2) | 0.5, 8.1, 63 (washington-0) | 98, 99, 100 (washington-0) |
| after_slow | 59, 67, 78 (washington-2) | 9.6, 12, 13 (sydney-1) | 22, 28, 31 (tokyo-0) | 0.4, 12, 16 (tokyo-0) | 98, 99, 101 (tokyo-0) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 7.9 | 2.8 | 0.5 | 2.0, 4.3, 4.8 (washington-0) | 29, 103, 115 (washington-3) | 0.0, 0.0, 0.0 | 11944, 13769, 14363 (frankfurt-3) |
| half | 9.0 | 3.8 | 0.5 | 2.4, 8.4, 20 (washington-3) | 22, 143, 218 (washington-3) | 0.0, 0.0, 0.0 | 12150, 13092, 13554 (frankfurt-3) |
| three_quarters | 11 | 4.8 | 0.4 | 3.5, 10, 31 (sao-paulo-3) | 22, 129, 178 (sao-paulo-3) | 0.0, 0.0, 0.0 | 11954, 13098, 16065 (frankfurt-3) |
| workday | 12 | 5.6 | 0.5 | 4.3, 9.6, 15 (sydney-2) | 31, 115, 138 (sydney-2) | 0.0, 0.0, 0.0 | 12100, 13106, 13213 (washington-3) |
| burst | 13 | 6.6 | 0.5 | 4.6, 18, 91 (sao-paulo-3) | 18, 138, 280 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12588, 13174, 14788 (tokyo-0) |
| failover | 12 | 6.0 | 0.3 | 15, 97, 123 (tokyo-0) | 20, 160, 222 (sao-paulo-3) | 0.0, 0.0, 43 (frankfurt-3) | 12441, 15386, 16607 (tokyo-3) |
| relay_down | 13 | 6.2 | 0.3 | 19, 121, 208 (tokyo-0) | 28, 157, 175 (frankfurt-0) | 0.0, 114, 263 (tokyo-0) | 13085, 16402, 16625 (frankfurt-3) |
| restart | 17 | 8.1 | 0.2 | 33, 120, 291 (tokyo-0) | 21, 112, 161 (frankfurt-0) | 0.0, 0.0, 92 (tokyo-0) | 12088, 16134, 16624 (frankfurt-3) |
| storm | 18 | 8.0 | 0.3 | 31, 96, 165 (sydney-2) | 29, 104, 143 (sao-paulo-2) | 0.0, 12, 24 (sydney-3) | 12480, 16136, 16585 (tokyo-1) |
| recovered | 18 | 7.5 | 0.3 | 32, 86, 128 (sydney-2) | 21, 79, 116 (sao-paulo-2) | 0.0, 0.0, 150 (frankfurt-0) | 11263, 16472, 17204 (washington-2) |
| silence | 15 | 6.4 | 0.3 | 25, 58, 6703 (tokyo-3) | 18, 83, 129 (frankfurt-0) | 0.0, 81, 188 (tokyo-1) | 11904, 16518, 17304 (washington-2) |
| resumed | 18 | 7.8 | 0.3 | 31, 81, 113 (sao-paulo-2) | 20, 65, 137 (sao-paulo-2) | 0.0, 0.9, 2.7 (tokyo-3) | 11334, 16129, 16625 (washington-3) |
| slowed | 18 | 7.3 | 0.4 | 20, 124, 252 (washington-0) | 21, 88, 143 (sao-paulo-2) | 0.0, 0.0, 0.0 | 11144, 16204, 16432 (washington-3) |
| slow | 17 | 7.4 | 0.4 | 23, 37, 228 (washington-0) | 19, 102, 130 (tokyo-0) | 0.0, 0.0, 0.0 | 13293, 15451, 16625 (frankfurt-2) |
| after_slow | 17 | 7.4 | 0.3 | 23, 112, 163 (tokyo-0) | 17, 171, 192 (tokyo-0) | 0.0, 0.0, 35 (washington-1) | 13493, 15422, 16220 (frankfurt-2) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | detour 89%, viewer_node 5.1%, author_node 2.9% | tokyo-3 81%, sao-paulo-0 11%, washington-3 4.7% | detour at tokyo-3 81%, detour at sao-paulo-0 7.1%, viewer_node at sao-paulo-0 4.3% |
| half | author_node 62%, detour 18%, viewer_node 11% | washington-3 49%, sao-paulo-3 23%, tokyo-3 12% | author_node at washington-3 38%, author_node at sao-paulo-3 19%, detour at tokyo-3 11% |
| three_quarters | detour 47%, author_node 34%, viewer_node 13% | sao-paulo-3 39%, frankfurt-3 34%, tokyo-3 15% | author_node at sao-paulo-3 30%, detour at frankfurt-3 22%, detour at tokyo-3 15% |
| workday | author_node 61%, author_moving 12%, detour 12% | frankfurt-0 19%, sao-paulo-3 18%, washington-1 15% | author_node at washington-1 15%, author_node at frankfurt-0 13%, author_node at sao-paulo-3 10% |
| burst | viewer_moving 30%, author_device 26%, viewer_node 23% | sao-paulo-0 37%, washington-0 14%, sydney-0 8.4% | author_device 26%, viewer_moving at sao-paulo-0 through sao-paulo-2 20%, viewer_moving at washington-0 through washington-3 7.2% |
| failover | viewer_moving 34%, author_moving 22%, viewer_node 18% | frankfurt-0 64%, sao-paulo-0 13%, sao-paulo-2 9.9% | viewer_moving at frankfurt-0 through frankfurt-1 16%, viewer_key at frankfurt-0 through frankfurt-3 15%, author_moving at frankfurt-0 through frankfurt-1 11% |
| relay_down | author_moving 47%, viewer_moving 40%, author_device 7.5% | tokyo-0 36%, sydney-0 24%, frankfurt-0 24% | viewer_moving at tokyo-0 through tokyo-3 11%, author_moving at tokyo-0 through tokyo-2 8.6%, author_device 7.5% |
| restart | author_moving 57%, viewer_moving 31%, author_device 5.8% | sao-paulo-0 27%, tokyo-0 25%, frankfurt-0 21% | author_moving at sydney-0 through sydney-3 17%, author_moving at sao-paulo-0 through sao-paulo-1 16%, author_moving at tokyo-0 through tokyo-1 8.5% |
| storm | viewer_moving 43%, author_moving 29%, viewer_node 11% | tokyo-0 34%, frankfurt-0 34%, sao-paulo-0 9.7% | author_device 9.5%, author_moving at frankfurt-0 through frankfurt-3 7.9%, viewer_moving at tokyo-0 through tokyo-3 6.9% |
| recovered | viewer_moving 56%, viewer_node 37%, author_moving 4.9% | washington-0 34%, sydney-0 23%, frankfurt-0 16% | viewer_moving at sydney-0 through sydney-2 22%, viewer_node at sao-paulo-0 through sao-paulo-1 11%, viewer_node at washington-0 through washington-3 10% |
| silence | viewer_node 53%, viewer_moving 30%, author_node 6.5% | washington-0 66%, frankfurt-0 12%, tokyo-0 11% | viewer_node at washington-0 through washington-3 14%, viewer_node at washington-0 through washington-2 13%, viewer_node at washington-0 13% |
| resumed | author_node 38%, viewer_moving 28%, viewer_node 27% | washington-0 35%, frankfurt-0 25%, sao-paulo-0 21% | viewer_moving at frankfurt-0 through frankfurt-2 16%, author_node at sao-paulo-0 through sao-paulo-1 9.4%, viewer_node at washington-0 through washington-1 9.1% |
| slowed | author_moving 43%, viewer_node 31%, author_node 22% | washington-0 54%, frankfurt-0 43%, sydney-0 2.5% | author_moving at frankfurt-0 through frankfurt-2 40%, viewer_node at washington-0 through washington-2 24%, author_node at washington-0 through washington-3 17% |
| slow | author_moving 42%, viewer_moving 22%, author_node 19% | washington-0 95%, frankfurt-0 1.9%, sydney-3 1.5% | author_moving at washington-0 through washington-2 24%, author_moving at washington-0 through washington-3 12%, author_node at washington-0 through washington-3 7.7% |
| after_slow | author_node 38%, viewer_node 28%, viewer_moving 24% | washington-0 31%, sao-paulo-0 29%, sao-paulo-2 12% | author_node at sao-paulo-0 28%, viewer_moving at washington-0 through washington-1 14%, viewer_node at washington-0 through washington-2 8.2% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 32 of 36 | 107, 270, 477 (worker 30) | 2.3, 8.8, 27 (worker 17) | 15, 18, 21 (worker 17) |
| half | 32 of 36 | 253, 436, 774 (worker 18) | 2.6, 7.0, 34 (worker 12) | 23, 26, 29 (worker 14) |
| three_quarters | 32 of 36 | 217, 416, 455 (worker 34) | 4.2, 18, 61 (worker 12) | 32, 35, 37 (worker 14) |
| workday | 32 of 36 | 227, 362, 485 (worker 9) | 6.6, 55, 90 (worker 21) | 35, 40, 43 (worker 14) |
| burst | 32 of 36 | 721, 2023, 25166 (worker 4) | 8.8, 60, 1237 (worker 4) | 39, 44, 69 (worker 4) |
| failover | 32 of 36 | 2687, 5865, 44302 (worker 4) | 13, 58, 618 (worker 22) | 41, 49, 79 (worker 4) |
| relay_down | 32 of 36 | 9306, 26739, 57672 (worker 4) | 11, 94, 258 (worker 22) | 42, 47, 68 (worker 4) |
| restart | 32 of 36 | 3637, 27132, 52953 (worker 4) | 11, 38, 214 (worker 22) | 43, 51, 67 (worker 4) |
| storm | 32 of 36 | 9961, 19005, 42205 (worker 4) | 36, 111, 350 (worker 25) | 48, 52, 64 (worker 4) |
| recovered | 32 of 36 | 1589, 8585, 36176 (worker 4) | 32, 126, 227 (worker 25) | 49, 53, 54 (worker 35) |
| silence | 32 of 36 | 4080, 18612, 28180 (worker 34) | 26, 61, 221 (worker 25) | 47, 52, 53 (worker 21) |
| resumed | 32 of 36 | 1171, 3097, 7340 (worker 32) | 34, 84, 113 (worker 18) | 48, 52, 53 (worker 23) |
| slowed | 32 of 36 | 1475, 5308, 10027 (worker 35) | 31, 99, 245 (worker 25) | 50, 53, 56 (worker 3) |
| slow | 32 of 36 | 1237, 7668, 14549 (worker 4) | 48, 120, 434 (worker 4) | 48, 52, 63 (worker 4) |
| after_slow | 32 of 36 | 696, 2343, 5276 (worker 4) | 24, 95, 473 (worker 13) | 48, 53, 71 (worker 4) |
