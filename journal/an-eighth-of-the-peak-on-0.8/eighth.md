The run is **void**, with 7 violations. Of their boards, 2 are late, 0 lost and 0 unread. It had 131586 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 119, 164, 232 (worker 17) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 10688 | 0.2, 3.2 | 25, 1409 | 35, 1360 | 1229, 6160 | 1057, 8192 | 2.6 | 11 |
| half | 24108 | 0.2, 5.8 | 26, 393 | 39, 434 | 987, 2408 | 1057, 4260 | 3.9 | 14 |
| three_quarters | 36478 | 0.2, 3.0 | 30, 561 | 48, 578 | 573, 2007 | 1090, 4850 | 4.9 | 15 |
| workday | 49989 | 0.2, 4.5 | 37, 975 | 58, 1024 | 565, 2671 | 1130, 5702 | 5.9 | 17 |
| burst | 50276 | 0.2, 5.6 | 39, 2114 | 69, 1819 | 766, 7078 | 1524, 40370 | 6.0 | 18 |
| failover | 49140 | 0.2, 9.7 | 89, 9175 | 152, 6193 | 1540, 18219 | 2007, 22151 | 5.5 | 18 |
| relay_down | 54298 | 0.2, 10 | 71, 2081 | 106, 1892 | 868, 8978 | 1729, 12124 | 5.8 | 17 |
| restart | 50484 | 0.2, 11 | 99, 1540 | 226, 1638 | 1221, 12452 | 1729, 25166 | 6.1 | 22 |
| storm | 51280 | 0.2, 8.3 | 105, 2327 | 140, 2245 | 655, 5276 | 1425, 12648 | 7.2 | 21 |
| recovered | 51149 | 0.2, 9.0 | 71, 2023 | 100, 2294 | 745, 7373 | 1384, 25297 | 6.7 | 20 |
| silence | 50322 | 0.2, 11 | 102, 4784 | 134, 4588 | 1098, 11600 | 1745, 21758 | 6.6 | 18 |
| resumed | 51283 | 0.2, 7.1 | 136, 3834 | 195, 4555 | 762, 9961 | 1606, 22544 | 7.3 | 22 |
| slowed | 49043 | 0.3, 14 | 135, 4456 | 181, 4719 | 1016, 5571 | 1794, 24904 | 7.5 | 20 |
| slow | 51417 | 0.2, 9.5 | 133, 3047 | 202, 2818 | 782, 7176 | 1679, 17826 | 7.3 | 21 |
| after_slow | 50483 | 0.2, 5.6 | 157, 3654 | 239, 2556 | 1171, 6947 | 1909, 12059 | 7.4 | 22 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.6, 1.0, 1.8 (worker 13) | author_node at sydney-1 |  |
| half | 0.4, 0.6, 1.3 (worker 17) | author_node at washington-1 |  |
| three_quarters | 0.4, 0.5, 1.0 (worker 17) | author_node at sao-paulo-3 |  |
| workday | 0.4, 0.5, 3.3 (worker 17) | author_node at tokyo-2 |  |
| burst | 15, 20, 26 (worker 17) | author_node at washington-1 |  |
| failover | 7.4, 13, 19 (worker 17) | author_node at washington-1 |  |
| relay_down | 2.7, 13, 20 (worker 17) | author_node at sydney-1 through sydney-2 |  |
| restart | 2.1, 11, 20 (worker 17) | author_node at sydney-1 through sydney-3 | 4.2, 5.7, 5.7 (washington-1) |
| storm | 0.7, 1.1, 3.9 (worker 17) | author_node at tokyo-1 through tokyo-3 |  |
| recovered | 3.5, 6.9, 31 (worker 17) | author_node at sao-paulo-1 through sao-paulo-3 |  |
| silence | 1.0, 4.0, 47 (worker 17) | author_node at sydney-1 through sydney-2 |  |
| resumed | 1.1, 5.2, 44 (worker 17) | author_node at sydney-1 through sydney-0 |  |
| slowed | 1.9, 5.3, 19 (worker 17) | author_node at tokyo-1 through tokyo-2 |  |
| slow | 0.8, 3.7, 13 (worker 17) | author_node at frankfurt-1 |  |
| after_slow | 3.0, 4.3, 6.5 (worker 17) | author_node at sydney-1 through sydney-0 |  |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 31, 38, 48 (washington-1) | 11, 12, 13 (sydney-0) | 6.2, 16, 22 (sydney-1) | 0.0, 2.7, 29 (tokyo-1) | 46, 66, 92 (tokyo-1) |
| half | 37, 43, 48 (washington-3) | 14, 15, 16 (sao-paulo-1) | 12, 17, 21 (sao-paulo-1) | 0.0, 4.0, 31 (tokyo-1) | 63, 78, 84 (sydney-1) |
| three_quarters | 39, 44, 54 (washington-3) | 15, 16, 16 (sao-paulo-1) | 15, 23, 27 (sydney-1) | 0.0, 2.9, 18 (tokyo-1) | 66, 83, 86 (sao-paulo-1) |
| workday | 42, 49, 52 (washington-3) | 15, 16, 17 (washington-3) | 17, 22, 26 (sydney-1) | 0.0, 1.1, 20 (tokyo-1) | 74, 87, 89 (sydney-1) |
| burst | 46, 57, 62 (tokyo-1) | 16, 17, 17 (sao-paulo-0) | 16, 21, 24 (washington-0) | 0.0, 2.9, 5.0 (washington-0) | 79, 88, 92 (tokyo-1) |
| failover | 53, 67, 81 (tokyo-1) | 14, 16, 16 (tokyo-0) | 16, 22, 23 (sao-paulo-2) | 0.0, 0.6, 7.0 (sao-paulo-1) | 87, 99, 100 (tokyo-1) |
| relay_down | 50, 60, 68 (tokyo-1) | 15, 16, 17 (sydney-3) | 19, 23, 26 (sao-paulo-2) | 0.0, 7.2, 12 (sydney-1) | 85, 95, 97 (sao-paulo-1) |
| restart | 57, 62, 65 (frankfurt-1) | 15, 19, 24 (washington-0) | 17, 22, 24 (sao-paulo-1) | 0.0, 0.1, 21 (sydney-1) | 86, 96, 100 (sydney-1) |
| storm | 51, 56, 59 (tokyo-1) | 15, 16, 16 (washington-3) | 19, 23, 23 (sao-paulo-1) | 0.0, 6.3, 18 (sydney-1) | 84, 92, 97 (tokyo-1) |
| recovered | 46, 55, 59 (washington-3) | 15, 17, 17 (tokyo-3) | 19, 23, 28 (sydney-2) | 0.0, 7.1, 20 (sao-paulo-1) | 84, 92, 96 (tokyo-1) |
| silence | 46, 54, 75 (washington-1) | 15, 16, 17 (sao-paulo-2) | 20, 25, 26 (sydney-1) | 0.0, 100, 100 (tokyo-1) | 87, 100, 101 (tokyo-1) |
| resumed | 49, 55, 57 (washington-1) | 15, 16, 17 (frankfurt-0) | 19, 23, 30 (frankfurt-1) | 0.0, 1.7, 11 (sydney-1) | 84, 92, 99 (sydney-1) |
| slowed | 49, 57, 65 (tokyo-0) | 14, 16, 18 (frankfurt-0) | 18, 25, 27 (sao-paulo-1) | 0.0, 18, 59 (sydney-3) | 86, 96, 101 (sydney-3) |
| slow | 55, 58, 61 (washington-3) | 14, 16, 16 (sao-paulo-2) | 20, 23, 24 (tokyo-1) | 0.0, 13, 55 (washington-0) | 90, 95, 96 (washington-3) |
| after_slow | 50, 58, 70 (tokyo-1) | 15, 17, 17 (tokyo-3) | 21, 25, 29 (sao-paulo-0) | 0.0, 11, 24 (sydney-1) | 86, 96, 99 (tokyo-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 7.8 | 3.1 | 0.5 | 2.0, 6.9, 45 (tokyo-1) | 27, 157, 265 (tokyo-1) | 0.0, 0.0, 0.0 | 12561, 13671, 15249 (sydney-2) |
| half | 9.3 | 4.0 | 0.5 | 2.4, 6.4, 102 (tokyo-1) | 24, 134, 291 (tokyo-1) | 0.0, 0.0, 0.0 | 12590, 13769, 15049 (sydney-2) |
| three_quarters | 10 | 4.7 | 0.5 | 2.8, 8.1, 36 (tokyo-1) | 23, 113, 254 (tokyo-1) | 0.0, 0.0, 0.0 | 12569, 13662, 14786 (sydney-2) |
| workday | 11 | 5.5 | 0.5 | 3.1, 6.2, 19 (tokyo-1) | 17, 59, 202 (tokyo-1) | 0.0, 0.0, 0.0 | 12326, 13542, 14095 (washington-1) |
| burst | 12 | 5.7 | 0.6 | 3.5, 8.7, 9.4 (washington-0) | 16, 74, 115 (sao-paulo-3) | 0.0, 0.0, 0.0 | 12385, 13772, 14067 (washington-1) |
| failover | 12 | 5.4 | 0.4 | 4.6, 24, 81 (sao-paulo-1) | 6.5, 38, 114 (sao-paulo-1) | 0.0, 0.0, 12 (frankfurt-2) | 11108, 14834, 16573 (tokyo-2) |
| relay_down | 11 | 5.5 | 0.4 | 4.4, 17, 30 (sydney-1) | 17, 119, 145 (sydney-1) | 0.0, 0.0, 0.0 | 13956, 16622, 16624 (frankfurt-2) |
| restart | 14 | 7.0 | 0.4 | 8.4, 18, 37 (sydney-1) | 8.7, 54, 186 (sydney-1) | 0.0, 0.0, 1237 (washington-1) | 13512, 16550, 16617 (frankfurt-3) |
| storm | 14 | 6.6 | 0.5 | 4.1, 11, 20 (sydney-1) | 10, 101, 202 (sydney-1) | 0.0, 0.0, 0.0 | 13767, 14754, 16607 (washington-1) |
| recovered | 13 | 6.4 | 0.5 | 4.1, 13, 40 (sao-paulo-1) | 12, 110, 201 (sao-paulo-1) | 0.0, 0.0, 0.0 | 13080, 16566, 16625 (washington-2) |
| silence | 11 | 5.9 | 0.4 | 4.6, 9.5, 44 (tokyo-1) | 12, 69, 218 (sao-paulo-1) | 0.0, 255, 258 (tokyo-0) | 12922, 16621, 16625 (washington-0) |
| resumed | 14 | 7.3 | 0.5 | 5.0, 16, 25 (sydney-1) | 15, 78, 215 (sao-paulo-1) | 0.0, 2.7, 3.2 (tokyo-0) | 12407, 16615, 16624 (washington-2) |
| slowed | 13 | 6.5 | 0.5 | 4.9, 18, 40 (sydney-3) | 8.0, 35, 190 (sao-paulo-1) | 0.0, 0.0, 0.0 | 12499, 16604, 16625 (washington-2) |
| slow | 14 | 6.6 | 0.5 | 5.8, 19, 22 (sydney-3) | 12, 56, 168 (sydney-1) | 0.0, 0.0, 23 (sydney-3) | 13026, 16100, 16625 (washington-2) |
| after_slow | 14 | 7.2 | 0.5 | 5.7, 25, 64 (sydney-1) | 18, 166, 230 (sydney-1) | 0.0, 0.0, 0.0 | 13224, 16614, 16622 (frankfurt-2) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | viewer_node 76%, author_node 19%, viewer_moving 4.7% | sydney-1 62%, tokyo-1 33%, washington-1 5.1% | viewer_node at sydney-1 through sydney-0 36%, viewer_node at sydney-1 through sydney-2 19%, viewer_node at tokyo-1 through tokyo-2 14% |
| half | author_node 30%, viewer_node 27%, detour 15% | sydney-1 24%, sao-paulo-0 9.3%, washington-1 8.8% | author_device 13%, author_node at sao-paulo-0 9.3%, detour at sydney-1 7.6% |
| three_quarters | author_node 48%, viewer_node 22%, generator 22% | frankfurt-3 20%, frankfurt-2 13%, sydney-1 9.3% | generator 22%, author_node at frankfurt-2 12%, author_node at frankfurt-3 12% |
| workday | author_node 62%, viewer_node 14%, author_moving 8.4% | sydney-2 17%, sydney-1 13%, sao-paulo-3 9.9% | author_node at sydney-2 13%, author_node at sao-paulo-3 9.8%, generator 8.4% |
| burst | viewer_node 33%, author_node 19%, author_device 16% | washington-1 28%, tokyo-1 17%, sydney-1 9.2% | author_device 16%, viewer_node at washington-1 through washington-0 11%, author_node at frankfurt-3 6.6% |
| failover | viewer_node 40%, viewer_moving 32%, author_moving 12% | washington-1 33%, sao-paulo-1 30%, sydney-1 17% | viewer_moving at washington-1 26%, viewer_node at sao-paulo-1 22%, viewer_node at sydney-1 13% |
| relay_down | viewer_node 46%, author_node 23%, viewer_moving 20% | sao-paulo-1 34%, sydney-1 22%, frankfurt-1 8.4% | viewer_node at sao-paulo-1 through sao-paulo-2 7.3%, viewer_moving at sydney-1 7.0%, viewer_node at sao-paulo-1 through sao-paulo-0 6.8% |
| restart | viewer_node 57%, viewer_moving 38%, author_node 5.0% | sydney-1 82%, sao-paulo-1 13%, frankfurt-3 3.3% | viewer_node at sydney-1 through sydney-2 18%, viewer_node at sydney-1 through sydney-0 18%, viewer_node at sydney-1 through sydney-3 17% |
| storm | author_node 43%, viewer_node 26%, viewer_moving 12% | sydney-1 23%, sydney-2 12%, washington-3 9.3% | author_device 7.2%, viewer_node at sydney-1 through sydney-2 7.0%, author_node at frankfurt-2 6.8% |
| recovered | author_node 57%, viewer_node 20%, viewer_moving 14% | tokyo-2 20%, washington-3 12%, sydney-1 12% | author_node at tokyo-2 15%, author_node at washington-3 12%, author_node at sydney-2 5.9% |
| silence | author_node 32%, viewer_node 22%, viewer_moving 21% | tokyo-2 20%, tokyo-3 18%, sydney-1 18% | viewer_moving at tokyo-2 14%, author_moving at tokyo-3 14%, viewer_node at sydney-1 through sydney-0 13% |
| resumed | author_node 75%, viewer_node 13%, author_moving 5.0% | frankfurt-2 33%, sydney-2 23%, frankfurt-1 12% | author_node at frankfurt-2 30%, author_node at sydney-2 19%, author_node at frankfurt-1 11% |
| slowed | viewer_node 50%, author_node 45%, author_device 5.2% | sydney-2 25%, frankfurt-2 20%, tokyo-2 19% | viewer_node at sydney-2 22%, author_node at frankfurt-2 20%, viewer_node at washington-2 11% |
| slow | viewer_node 46%, author_node 34%, viewer_moving 6.2% | frankfurt-1 34%, sydney-3 12%, sao-paulo-3 7.9% | viewer_node at frankfurt-1 25%, author_node at sao-paulo-3 7.9%, viewer_node at sydney-3 through sydney-2 5.6% |
| after_slow | viewer_node 92%, viewer_moving 5.5%, author_node 2.9% | sao-paulo-1 73%, frankfurt-2 13%, frankfurt-1 5.2% | viewer_node at sao-paulo-1 through sao-paulo-0 37%, viewer_node at sao-paulo-1 through sao-paulo-2 24%, viewer_node at frankfurt-2 12% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 23 of 28 | 469, 1843, 2900 (worker 4) | 2.5, 67, 100 (worker 17) | 21, 27, 50 (worker 4) |
| half | 24 of 28 | 297, 598, 737 (worker 4) | 3.7, 187, 442 (worker 4) | 28, 35, 59 (worker 4) |
| three_quarters | 24 of 28 | 293, 387, 1098 (worker 17) | 6.2, 56, 356 (worker 17) | 35, 42, 52 (worker 3) |
| workday | 24 of 28 | 336, 770, 2195 (worker 17) | 14, 96, 614 (worker 17) | 40, 49, 63 (worker 4) |
| burst | 24 of 28 | 381, 2867, 5538 (worker 4) | 16, 73, 725 (worker 17) | 40, 51, 78 (worker 4) |
| failover | 24 of 28 | 4162, 13631, 16908 (worker 22) | 65, 158, 1057 (worker 17) | 47, 52, 82 (worker 4) |
| relay_down | 24 of 28 | 975, 3834, 5538 (worker 4) | 18, 115, 750 (worker 17) | 46, 52, 81 (worker 4) |
| restart | 24 of 28 | 799, 10158, 11993 (worker 8) | 10, 67, 457 (worker 17) | 43, 54, 71 (worker 4) |
| storm | 24 of 28 | 717, 2589, 4588 (worker 17) | 40, 208, 1057 (worker 17) | 48, 51, 75 (worker 4) |
| recovered | 24 of 28 | 537, 1991, 6685 (worker 17) | 28, 199, 877 (worker 17) | 47, 52, 75 (worker 4) |
| silence | 24 of 28 | 1253, 5276, 20972 (worker 17) | 33, 176, 1999 (worker 17) | 48, 52, 76 (worker 4) |
| resumed | 24 of 28 | 840, 2916, 6160 (worker 17) | 36, 241, 1663 (worker 17) | 48, 52, 78 (worker 4) |
| slowed | 24 of 28 | 664, 2785, 6029 (worker 17) | 40, 242, 1507 (worker 17) | 47, 53, 82 (worker 4) |
| slow | 24 of 28 | 1368, 3932, 4489 (worker 17) | 41, 365, 1384 (worker 17) | 50, 51, 77 (worker 4) |
| after_slow | 24 of 28 | 1507, 4686, 5865 (worker 24) | 32, 157, 770 (worker 17) | 50, 52, 78 (worker 4) |
