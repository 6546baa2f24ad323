The run is **void**, with 3 violations. Of their boards, 1 are late, 0 lost and 0 unread. It had 129565 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 127, 184, 200 (worker 25) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 10581 | 0.2, 2.6 | 14, 189 | 36, 315 | 418, 1270 | 987, 3047 | 2.1 | 11 |
| half | 24245 | 0.2, 7.0 | 23, 270 | 49, 598 | 918, 4784 | 1139, 5702 | 3.6 | 14 |
| three_quarters | 36466 | 0.2, 8.8 | 28, 11993 | 61, 979 | 815, 24510 | 1180, 9306 | 4.6 | 16 |
| workday | 49701 | 0.2, 7.6 | 35, 6423 | 77, 745 | 860, 16712 | 1262, 7799 | 5.6 | 18 |
| burst | 49948 | 0.2, 3.4 | 38, 403 | 75, 578 | 1044, 9044 | 1245, 8454 | 5.7 | 18 |
| failover | 49712 | 0.2, 51 | 83, 2703 | 185, 2933 | 1974, 16384 | 2720, 16908 | 5.7 | 18 |
| relay_down | 54172 | 0.2, 10 | 51, 6980 | 119, 3260 | 1044, 19399 | 1933, 16187 | 6.0 | 17 |
| restart | 51399 | 0.2, 3.9 | 70, 1769 | 184, 2753 | 823, 10813 | 1630, 10813 | 6.2 | 22 |
| storm | 50955 | 0.2, 8.0 | 50, 2703 | 113, 2327 | 721, 8913 | 1343, 10420 | 6.8 | 21 |
| recovered | 51438 | 0.2, 7.1 | 29, 261 | 61, 326 | 463, 3391 | 1073, 6128 | 6.2 | 19 |
| silence | 50529 | 0.2, 10 | 56, 4162 | 103, 5603 | 1491, 9503 | 2114, 14746 | 5.7 | 17 |
| resumed | 51084 | 0.2, 11 | 77, 6816 | 168, 4620 | 1004, 19399 | 1942, 16253 | 6.8 | 23 |
| slowed | 47384 | 0.3, 10 | 75, 4653 | 159, 5046 | 1221, 13566 | 1909, 14811 | 6.8 | 20 |
| slow | 51499 | 0.2, 14 | 51, 6488 | 125, 2851 | 1073, 17564 | 1425, 11403 | 6.7 | 21 |
| after_slow | 52212 | 0.2, 61 | 40, 2097 | 81, 737 | 582, 7143 | 1171, 5865 | 6.7 | 21 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.5, 0.6, 0.7 (worker 14) | author_node at frankfurt-0 |  |
| half | 0.5, 0.8, 1.0 (worker 32) | author_node at frankfurt-0 through frankfurt-1 |  |
| three_quarters | 12, 15, 16 (worker 33) | viewer_node at frankfurt-0 |  |
| workday | 0.7, 0.9, 1.6 (worker 34) | author_node at frankfurt-0 |  |
| burst | 2.0, 5.2, 7.3 (worker 15) | viewer_moving at washington-3 |  |
| failover | 5.2, 17, 20 (worker 10) | author_node at sao-paulo-3 |  |
| relay_down | 11, 16, 18 (worker 9) | author_node at frankfurt-0 through frankfurt-3 |  |
| restart | 5.5, 8.6, 11 (worker 9) | author_node at frankfurt-0 | 6.2, 14, 14 (washington-3) |
| storm | 0.5, 3.5, 6.8 (worker 8) | author_node at frankfurt-0 |  |
| recovered | 2.1, 3.6, 4.1 (worker 33) | author_node at tokyo-2 |  |
| silence | 3.7, 8.7, 13 (worker 33) | author_node at sydney-2 |  |
| resumed | 7.3, 14, 14 (worker 19) | author_node at sydney-3 |  |
| slowed | 7.1, 11, 12 (worker 25) | author_node at sydney-3 |  |
| slow | 5.8, 7.2, 7.4 (worker 29) | author_node at washington-0 through washington-3 |  |
| after_slow | 1.8, 2.3, 2.6 (worker 17) | author_node at washington-0 through washington-2 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 28, 34, 36 (washington-0) | 9.8, 12, 13 (sao-paulo-2) | 5.0, 17, 24 (sao-paulo-3) | 0.0, 1.6, 12 (frankfurt-0) | 44, 59, 73 (frankfurt-0) |
| half | 36, 40, 48 (washington-0) | 13, 14, 15 (sydney-2) | 13, 19, 24 (frankfurt-0) | 0.0, 3.1, 22 (frankfurt-0) | 63, 78, 86 (frankfurt-0) |
| three_quarters | 39, 45, 54 (washington-0) | 13, 14, 16 (sydney-2) | 14, 24, 33 (frankfurt-0) | 0.0, 5.2, 24 (frankfurt-0) | 68, 82, 97 (frankfurt-0) |
| workday | 44, 48, 57 (washington-0) | 13, 14, 15 (sydney-2) | 19, 23, 29 (washington-0) | 0.0, 4.2, 28 (frankfurt-0) | 78, 83, 97 (washington-0) |
| burst | 41, 47, 56 (washington-0) | 13, 14, 18 (sydney-2) | 16, 24, 29 (washington-0) | 0.0, 8.7, 11 (sao-paulo-2) | 71, 91, 97 (washington-0) |
| failover | 46, 59, 72 (frankfurt-2) | 12, 14, 15 (frankfurt-1) | 16, 26, 32 (sao-paulo-3) | 0.0, 6.5, 17 (sydney-2) | 81, 98, 99 (sydney-2) |
| relay_down | 49, 57, 59 (frankfurt-3) | 13, 15, 16 (sao-paulo-0) | 20, 29, 32 (frankfurt-0) | 0.0, 11, 16 (sao-paulo-3) | 81, 96, 96 (frankfurt-0) |
| restart | 51, 58, 61 (sao-paulo-1) | 15, 20, 24 (washington-3) | 17, 27, 36 (sao-paulo-3) | 0.0, 6.9, 9.4 (frankfurt-0) | 83, 95, 99 (sydney-2) |
| storm | 47, 52, 58 (washington-0) | 13, 13, 15 (sydney-2) | 22, 27, 29 (sao-paulo-3) | 0.0, 3.5, 9.1 (sydney-2) | 81, 93, 97 (washington-0) |
| recovered | 43, 47, 50 (frankfurt-0) | 13, 14, 16 (sydney-2) | 19, 24, 29 (sydney-2) | 0.0, 3.2, 5.3 (sao-paulo-3) | 75, 86, 91 (frankfurt-0) |
| silence | 44, 55, 62 (sydney-3) | 13, 14, 14 (washington-1) | 21, 31, 33 (sydney-2) | 0.1, 100, 100 (tokyo-2) | 85, 100, 100 (tokyo-2) |
| resumed | 49, 56, 61 (frankfurt-3) | 12, 14, 16 (sydney-1) | 19, 29, 40 (sydney-2) | 0.0, 6.0, 133 (tokyo-0) | 83, 98, 215 (tokyo-0) |
| slowed | 48, 56, 60 (tokyo-3) | 12, 15, 15 (washington-1) | 19, 29, 41 (sydney-2) | 0.0, 6.2, 66 (washington-0) | 81, 96, 108 (washington-0) |
| slow | 49, 54, 60 (tokyo-3) | 12, 14, 15 (sydney-2) | 20, 25, 30 (sydney-2) | 0.0, 7.8, 57 (sydney-3) | 83, 98, 98 (frankfurt-0) |
| after_slow | 48, 61, 67 (sao-paulo-0) | 13, 14, 17 (sao-paulo-3) | 19, 24, 33 (sydney-2) | 0.0, 0.4, 3.9 (sydney-2) | 83, 99, 100 (washington-0) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 7.7 | 2.8 | 0.5 | 2.0, 6.1, 22 (sao-paulo-3) | 29, 159, 233 (sao-paulo-3) | 0.0, 0.0, 0.0 | 11952, 13271, 14110 (sydney-1) |
| half | 9.5 | 4.0 | 0.5 | 2.9, 6.0, 59 (frankfurt-0) | 42, 134, 260 (frankfurt-0) | 0.0, 0.0, 0.0 | 12173, 12786, 13585 (sydney-1) |
| three_quarters | 11 | 4.7 | 0.4 | 3.3, 9.8, 95 (frankfurt-0) | 29, 136, 266 (frankfurt-0) | 0.0, 0.0, 0.0 | 12096, 13084, 13401 (sydney-1) |
| workday | 12 | 5.5 | 0.5 | 4.2, 19, 61 (frankfurt-0) | 27, 97, 258 (frankfurt-0) | 0.0, 0.0, 0.0 | 12350, 13103, 15389 (washington-0) |
| burst | 12 | 5.6 | 0.4 | 4.0, 18, 22 (washington-0) | 16, 149, 175 (sao-paulo-3) | 0.0, 0.0, 3.1 (washington-0) | 12302, 13087, 14967 (washington-0) |
| failover | 12 | 5.6 | 0.3 | 4.8, 43, 86 (sydney-2) | 9.1, 135, 176 (sydney-2) | 0.0, 0.0, 0.0 | 12423, 13720, 14526 (sao-paulo-0) |
| relay_down | 11 | 5.6 | 0.4 | 5.9, 28, 65 (sao-paulo-3) | 16, 155, 211 (sao-paulo-3) | 0.0, 0.0, 0.0 | 13111, 14138, 16621 (frankfurt-3) |
| restart | 14 | 7.2 | 0.5 | 10, 32, 65 (sao-paulo-3) | 8.3, 113, 178 (sao-paulo-3) | 0.0, 0.0, 0.0 | 11879, 13834, 16592 (frankfurt-3) |
| storm | 14 | 6.7 | 0.5 | 5.7, 13, 24 (sydney-2) | 19, 70, 144 (sydney-2) | 0.0, 0.0, 0.0 | 12526, 14299, 15726 (washington-3) |
| recovered | 12 | 6.0 | 0.5 | 3.6, 12, 14 (sydney-2) | 19, 81, 136 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12947, 13609, 16144 (washington-3) |
| silence | 11 | 5.7 | 0.4 | 4.7, 19, 87 (sydney-2) | 22, 134, 139 (frankfurt-0) | 0.0, 79, 98 (tokyo-2) | 13226, 14422, 16621 (washington-3) |
| resumed | 15 | 7.3 | 0.5 | 11, 33, 42 (sydney-2) | 22, 101, 150 (sao-paulo-3) | 0.0, 0.7, 0.9 (tokyo-2) | 11994, 14776, 16596 (washington-3) |
| slowed | 13 | 6.5 | 0.5 | 5.3, 25, 141 (washington-0) | 14, 90, 133 (tokyo-0) | 0.0, 0.0, 0.0 | 11995, 14535, 16513 (washington-3) |
| slow | 14 | 6.4 | 0.5 | 6.2, 25, 126 (washington-0) | 17, 60, 124 (sydney-2) | 0.0, 0.0, 0.0 | 12956, 14800, 16568 (washington-3) |
| after_slow | 14 | 6.5 | 0.5 | 4.4, 10.0, 24 (sydney-2) | 12, 54, 101 (sydney-2) | 0.0, 0.0, 0.0 | 12958, 14514, 16431 (washington-3) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 67%, viewer_node 18%, author_link 9.6% | sao-paulo-3 46%, frankfurt-0 30%, frankfurt-2 8.4% | author_node at sao-paulo-3 37%, author_node at frankfurt-0 26%, author_link 9.6% |
| half | author_node 40%, detour 17%, viewer_node 16% | frankfurt-0 47%, sao-paulo-0 7.3%, washington-0 5.4% | author_node at frankfurt-0 32%, author_device 11%, author_link 8.4% |
| three_quarters | viewer_moving 91%, viewer_node 5.9%, author_moving 3.2% | frankfurt-0 99%, sydney-0 0.7%, sao-paulo-0 0.4% | viewer_moving at frankfurt-0 89%, viewer_node at frankfurt-0 5.9%, author_moving at frankfurt-0 3.2% |
| workday | viewer_node 75%, viewer_key 15%, viewer_moving 4.6% | sydney-2 90%, frankfurt-0 8.7%, tokyo-2 1.0% | viewer_node at sydney-2 70%, viewer_key at sydney-2 15%, viewer_node at frankfurt-0 4.8% |
| burst | viewer_node 45%, viewer_moving 22%, author_node 20% | washington-0 57%, sydney-0 10%, frankfurt-0 9.9% | viewer_node at washington-0 32%, author_node at washington-0 11%, viewer_moving at frankfurt-0 through frankfurt-3 7.0% |
| failover | viewer_node 39%, viewer_moving 31%, author_device 24% | tokyo-2 26%, sydney-2 20%, sao-paulo-0 10% | viewer_node at tokyo-2 26%, author_device 24%, viewer_moving at sydney-2 18% |
| relay_down | viewer_node 57%, viewer_moving 24%, author_device 7.2% | sao-paulo-3 40%, sydney-2 24%, frankfurt-3 15% | viewer_node at sao-paulo-3 22%, viewer_node at sydney-2 21%, viewer_moving at frankfurt-3 11% |
| restart | viewer_node 51%, viewer_moving 34%, author_moving 11% | sao-paulo-3 45%, sydney-2 30%, frankfurt-0 25% | viewer_node at sao-paulo-3 39%, viewer_moving at sydney-2 through sydney-3 18%, viewer_moving at frankfurt-0 14% |
| storm | viewer_node 48%, author_node 19%, viewer_moving 17% | sao-paulo-0 34%, sydney-2 18%, tokyo-2 14% | author_node at sao-paulo-0 18%, viewer_node at sydney-2 17%, viewer_node at tokyo-2 13% |
| recovered | author_node 65%, viewer_node 20%, generator 4.0% | sao-paulo-1 23%, sao-paulo-3 20%, sydney-2 13% | author_node at sao-paulo-1 22%, author_node at sao-paulo-3 11%, author_node at sydney-2 10.0% |
| silence | author_device 51%, viewer_node 22%, author_node 12% | sydney-2 33%, sydney-1 5.2%, tokyo-3 3.3% | author_device 51%, viewer_node at sydney-2 15%, author_node at sydney-2 12% |
| resumed | viewer_node 37%, viewer_moving 23%, author_device 23% | washington-3 45%, sydney-3 22%, sao-paulo-3 7.8% | author_device 23%, viewer_node at sydney-3 18%, viewer_moving at washington-3 14% |
| slowed | viewer_moving 44%, viewer_node 37%, author_device 14% | sydney-3 63%, washington-3 18%, washington-0 4.3% | viewer_moving at sydney-3 30%, viewer_node at sydney-3 28%, author_device 14% |
| slow | viewer_node 66%, author_node 15%, viewer_moving 13% | washington-0 78%, frankfurt-0 6.6%, sydney-3 5.6% | viewer_node at washington-0 57%, author_node at washington-0 15%, author_device 5.1% |
| after_slow | author_device 47%, viewer_node 30%, viewer_moving 15% | washington-0 40%, sao-paulo-0 12%, sydney-2 0.3% | author_device 47%, viewer_node at washington-0 30%, viewer_moving at sao-paulo-0 12% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 31 of 35 | 120, 241, 342 (worker 35) | 2.2, 11, 25 (worker 18) | 15, 18, 41 (worker 3) |
| half | 31 of 35 | 200, 481, 1556 (worker 20) | 3.2, 34, 99 (worker 9) | 24, 28, 66 (worker 3) |
| three_quarters | 31 of 35 | 6488, 18350, 23069 (worker 8) | 4.8, 40, 126 (worker 13) | 30, 35, 60 (worker 3) |
| workday | 31 of 35 | 819, 8454, 14221 (worker 1) | 7.7, 52, 147 (worker 13) | 36, 40, 62 (worker 3) |
| burst | 31 of 35 | 270, 2179, 9568 (worker 24) | 5.3, 23, 124 (worker 30) | 36, 42, 58 (worker 3) |
| failover | 31 of 35 | 975, 6357, 9765 (worker 14) | 6.4, 43, 71 (worker 13) | 37, 45, 60 (worker 3) |
| relay_down | 31 of 35 | 6259, 10879, 19137 (worker 13) | 5.3, 22, 442 (worker 13) | 36, 41, 63 (worker 3) |
| restart | 31 of 35 | 467, 6128, 10486 (worker 28) | 4.5, 26, 99 (worker 13) | 37, 41, 68 (worker 3) |
| storm | 31 of 35 | 1950, 4260, 5177 (worker 17) | 12, 55, 389 (worker 13) | 40, 47, 67 (worker 3) |
| recovered | 31 of 35 | 133, 313, 438 (worker 13) | 7.3, 26, 173 (worker 13) | 38, 45, 67 (worker 3) |
| silence | 31 of 35 | 2277, 5603, 17957 (worker 13) | 7.1, 63, 241 (worker 13) | 37, 45, 68 (worker 3) |
| resumed | 31 of 35 | 4948, 12780, 19923 (worker 35) | 11, 57, 116 (worker 13) | 42, 47, 71 (worker 3) |
| slowed | 31 of 35 | 815, 11469, 13042 (worker 27) | 9.1, 33, 51 (worker 13) | 41, 48, 76 (worker 3) |
| slow | 31 of 35 | 4456, 13763, 17695 (worker 34) | 10, 93, 182 (worker 13) | 41, 47, 70 (worker 3) |
| after_slow | 31 of 35 | 504, 3310, 5636 (worker 18) | 8.7, 33, 352 (worker 13) | 39, 48, 64 (worker 3) |
