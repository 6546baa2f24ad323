# Round 1, set A

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61729 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 143, 191, 191 (worker 7) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11400 | 0.3, 22 | 46, 532 | 77, 537 | 1020, 2277 | 1270, 4145 | 1.8 | 8.4 |
| workday | 24400 | 0.3, 11 | 212, 4260 | 266, 3047 | 1556, 9896 | 2073, 13763 | 2.6 | 10.0 |
| failover | 24282 | 0.3, 69 | 377, 4588 | 451, 4489 | 1655, 7668 | 3129, 9699 | 2.8 | 8.9 |
| relay_down | 24363 | 0.4, 10.0 | 324, 4129 | 426, 1671 | 1196, 8094 | 3310, 17826 | 3.0 | 9.0 |
| back | 25217 | 0.4, 63 | 528, 3113 | 553, 3310 | 1384, 5865 | 3391, 11534 | 3.1 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.6, 0.9, 1.5 (worker 8) | author_node at tokyo-1 through tokyo-0 |  |
| workday | 11, 15, 16 (worker 5) | author_node at sao-paulo-1 |  |
| failover | 3.9, 5.5, 5.7 (worker 5) | author_node at washington-1 through washington-0 |  |
| relay_down | 3.7, 7.8, 9.2 (worker 8) | author_node at sydney-0 |  |
| back | 3.0, 6.0, 6.4 (worker 5) | author_node at frankfurt-1 through frankfurt-0 | 4.2, 5.0, 5.0 (washington-1) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 43, 46, 52 (washington-0) | 15, 17, 18 (washington-0) | 16, 21, 22 (sao-paulo-1) | 0.0, 6.7, 21 (sydney-1) | 76, 81, 83 (washington-0) |
| workday | 47, 55, 61 (washington-1) | 14, 18, 19 (sao-paulo-0) | 17, 21, 23 (sydney-0) | 0.9, 17, 21 (sydney-1) | 87, 93, 95 (frankfurt-1) |
| failover | 50, 61, 67 (frankfurt-1) | 13, 16, 18 (frankfurt-0) | 15, 25, 26 (sydney-0) | 0.0, 9.5, 22 (sydney-1) | 88, 95, 97 (tokyo-0) |
| relay_down | 51, 61, 61 (frankfurt-1) | 14, 18, 18 (tokyo-1) | 19, 28, 28 (sao-paulo-0) | 2.6, 19, 19 (sydney-1) | 93, 94, 94 (sydney-0) |
| back | 53, 59, 69 (tokyo-1) | 15, 17, 18 (washington-0) | 18, 26, 26 (frankfurt-0) | 0.2, 17, 27 (sydney-1) | 92, 95, 97 (sao-paulo-0) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 5.8 | 2.4 | 0.2 | 4.0, 7.3, 70 (sydney-1) | 49, 143, 198 (sydney-1) | 0.0, 0.0, 0.0 | 12070, 14888, 16261 (washington-0) |
| workday | 6.7 | 3.0 | 0.2 | 5.2, 15, 49 (sydney-1) | 53, 183, 190 (sydney-1) | 0.0, 0.0, 0.0 | 10223, 16625, 16625 (washington-0) |
| failover | 5.8 | 3.0 | 0.1 | 6.6, 23, 66 (sydney-1) | 28, 116, 198 (sydney-1) | 0.0, 0.0, 0.0 | 6545, 15765, 16623 (frankfurt-0) |
| relay_down | 5.8 | 3.1 | 0.1 | 7.8, 37, 37 (sydney-1) | 63, 195, 195 (sydney-1) | 0.0, 0.0, 0.0 | 9238, 16563, 16563 (frankfurt-0) |
| back | 7.2 | 3.9 | 0.2 | 8.9, 36, 64 (sydney-1) | 59, 188, 216 (frankfurt-1) | 0.0, 0.0, 3.8 (washington-1) | 6991, 14617, 15339 (tokyo-1) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | viewer_node 37%, detour 35%, author_node 17% | sydney-1 49%, washington-1 24%, sao-paulo-1 11% | viewer_node at sydney-1 through sydney-0 32%, detour at washington-1 through washington-0 21%, author_node at sydney-1 through sydney-0 16% |
| workday | viewer_node 60%, viewer_moving 27%, author_node 7.5% | sao-paulo-1 41%, tokyo-1 34%, frankfurt-1 11% | viewer_node at sao-paulo-1 through sao-paulo-0 33%, viewer_node at tokyo-1 through tokyo-0 17%, viewer_moving at tokyo-1 through tokyo-0 8.9% |
| failover | viewer_moving 29%, author_device 28%, author_moving 27% | washington-1 32%, sao-paulo-1 16%, tokyo-1 13% | author_device 28%, viewer_moving at washington-1 through washington-0 25%, viewer_node at sao-paulo-1 through sao-paulo-0 16% |
| relay_down | viewer_node 78%, viewer_moving 14%, author_node 6.6% | sydney-0 86%, tokyo-0 11%, sao-paulo-0 1.4% | viewer_node at sydney-0 78%, viewer_moving at tokyo-0 11%, author_node at sydney-0 6.6% |
| back | viewer_node 54%, author_node 21%, viewer_moving 20% | sao-paulo-1 43%, sao-paulo-0 23%, frankfurt-1 14% | viewer_node at sao-paulo-1 through sao-paulo-0 21%, viewer_node at sao-paulo-0 through sao-paulo-1 16%, author_node at sao-paulo-1 through sao-paulo-0 13% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 459, 573, 664 (worker 6) | 8.8, 35, 59 (worker 2) | 39, 43, 47 (worker 7) |
| workday | 10 of 10 | 3277, 5243, 6291 (worker 2) | 75, 215, 344 (worker 2) | 54, 56, 56 (worker 3) |
| failover | 10 of 10 | 3572, 5079, 7635 (worker 7) | 147, 330, 342 (worker 1) | 54, 56, 57 (worker 9) |
| relay_down | 10 of 10 | 1638, 6423, 7143 (worker 3) | 93, 242, 340 (worker 1) | 55, 56, 56 (worker 9) |
| back | 10 of 10 | 2982, 3473, 3572 (worker 5) | 162, 236, 338 (worker 1) | 54, 56, 56 (worker 9) |

# Round 1, set B

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61791 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 153, 162, 168 (worker 5) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11445 | 0.3, 5.6 | 31, 204 | 53, 206 | 373, 1229 | 1221, 2621 | 1.3 | 7.4 |
| workday | 24519 | 0.2, 6.6 | 48, 399 | 74, 422 | 449, 1442 | 1343, 5898 | 2.2 | 8.8 |
| failover | 24461 | 0.2, 6.2 | 63, 586 | 101, 573 | 1343, 2802 | 1786, 6717 | 2.2 | 8.3 |
| relay_down | 24647 | 0.3, 6.6 | 51, 449 | 73, 455 | 496, 1556 | 1638, 7176 | 2.2 | 7.8 |
| back | 25063 | 0.3, 5.8 | 111, 881 | 175, 918 | 602, 4456 | 1778, 8225 | 2.5 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.3, 0.4, 0.6 (worker 0) | author_node at sao-paulo-0 |  |
| workday | 1.9, 2.3, 3.2 (worker 7) | author_node at washington-0 |  |
| failover | 0.5, 0.7, 0.8 (worker 3) | author_node at sao-paulo-0 |  |
| relay_down | 0.6, 1.0, 1.1 (worker 7) | author_node at sao-paulo-1 |  |
| back | 0.5, 1.7, 2.5 (worker 3) | viewer_moving at sao-paulo-1 | 3.5, 5.1, 5.1 (washington-1) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 37, 47, 47 (washington-0) | 15, 16, 16 (washington-0) | 9.0, 19, 21 (washington-0) | 0.0, 1.4, 2.8 (washington-1) | 60, 75, 86 (washington-0) |
| workday | 46, 53, 55 (washington-0) | 18, 19, 19 (washington-0) | 16, 19, 20 (washington-1) | 0.0, 1.7, 2.3 (washington-1) | 78, 89, 91 (washington-0) |
| failover | 49, 59, 63 (frankfurt-1) | 16, 18, 19 (sydney-0) | 16, 20, 20 (frankfurt-0) | 0.0, 1.7, 1.7 (tokyo-0) | 85, 92, 96 (frankfurt-1) |
| relay_down | 50, 54, 54 (tokyo-0) | 18, 19, 19 (sao-paulo-0) | 18, 20, 20 (frankfurt-1) | 0.0, 1.0, 1.0 (tokyo-0) | 81, 91, 91 (frankfurt-1) |
| back | 53, 56, 58 (frankfurt-1) | 17, 18, 19 (sao-paulo-0) | 18, 21, 22 (washington-0) | 0.0, 2.7, 10 (washington-1) | 88, 92, 94 (frankfurt-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 5.1 | 1.9 | 0.4 | 2.0, 5.3, 5.8 (washington-0) | 39, 116, 135 (washington-1) | 0.0, 0.0, 0.0 | 11993, 15065, 15458 (washington-1) |
| workday | 5.9 | 2.6 | 0.3 | 3.7, 5.2, 5.3 (tokyo-0) | 50, 94, 102 (sydney-0) | 0.0, 0.0, 0.0 | 11195, 15714, 15859 (washington-0) |
| failover | 5.7 | 2.5 | 0.2 | 4.2, 6.1, 11 (frankfurt-1) | 32, 72, 88 (sydney-0) | 0.0, 0.0, 0.0 | 8789, 12716, 13129 (frankfurt-1) |
| relay_down | 5.2 | 2.4 | 0.2 | 3.6, 5.5, 5.5 (tokyo-0) | 42, 96, 96 (sydney-0) | 0.0, 0.0, 0.0 | 9223, 13318, 13318 (frankfurt-1) |
| back | 7.2 | 3.4 | 0.2 | 4.9, 8.3, 27 (washington-1) | 46, 99, 155 (washington-1) | 0.0, 0.0, 0.0 | 8908, 12446, 12939 (frankfurt-1) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | detour 45%, author_node 30%, viewer_node 13% | frankfurt-1 28%, frankfurt-0 21%, washington-0 17% | detour at frankfurt-1 27%, detour at frankfurt-0 17%, author_node at washington-0 9.4% |
| workday | author_node 80%, generator 8.1%, viewer_node 7.3% | sydney-0 22%, frankfurt-1 12%, washington-1 11% | author_node at sydney-0 20%, author_node at washington-1 11%, author_node at frankfurt-1 10% |
| failover | author_node 35%, viewer_moving 26%, viewer_node 16% | washington-0 23%, tokyo-1 19%, washington-1 15% | author_node at tokyo-1 18%, viewer_moving at washington-0 13%, viewer_moving at washington-1 13% |
| relay_down | author_node 78%, viewer_node 17%, author_link 2.1% | frankfurt-0 35%, sydney-1 20%, sao-paulo-0 12% | author_node at frankfurt-0 30%, author_node at sydney-1 19%, author_node at sao-paulo-0 10% |
| back | author_node 66%, viewer_node 15%, author_device 14% | tokyo-1 21%, frankfurt-1 21%, frankfurt-0 14% | author_node at tokyo-1 21%, author_node at frankfurt-1 16%, author_device 14% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 157, 233, 256 (worker 9) | 6.0, 71, 73 (worker 3) | 28, 32, 40 (worker 7) |
| workday | 10 of 10 | 163, 473, 500 (worker 0) | 15, 143, 163 (worker 7) | 45, 52, 53 (worker 7) |
| failover | 10 of 10 | 381, 655, 1458 (worker 3) | 75, 238, 243 (worker 7) | 49, 53, 54 (worker 7) |
| relay_down | 10 of 10 | 147, 532, 635 (worker 0) | 20, 141, 202 (worker 0) | 45, 54, 54 (worker 9) |
| back | 10 of 10 | 249, 754, 1122 (worker 3) | 56, 236, 336 (worker 3) | 52, 54, 56 (worker 9) |

# Round 1, set C

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61684 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 159, 194, 195 (worker 1) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 10874 | 0.3, 12 | 165, 840 | 241, 844 | 791, 3244 | 1868, 5276 | 2.4 | 12 |
| workday | 24122 | 0.3, 22 | 299, 1221 | 354, 1155 | 942, 4948 | 2310, 15532 | 2.7 | 11 |
| failover | 24110 | 0.3, 51 | 395, 10617 | 410, 11600 | 1106, 18612 | 3162, 33817 | 2.6 | 9.0 |
| relay_down | 24465 | 0.4, 15 | 352, 13566 | 416, 13173 | 877, 20054 | 3031, 26345 | 2.7 | 8.9 |
| back | 24132 | 0.4, 10 | 430, 10551 | 457, 6160 | 856, 10617 | 2900, 13763 | 2.9 | 12 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.8, 1.1, 1.3 (worker 1) | author_node at frankfurt-0 |  |
| workday | 32, 40, 40 (worker 1) | author_node at washington-1 through washington-0 |  |
| failover | 26, 30, 45 (worker 0) | author_node at washington-1 through washington-0 |  |
| relay_down | 16, 20, 21 (worker 4) | author_node at washington-0 |  |
| back | 5.9, 10, 10 (worker 3) | author_node at washington-1 through washington-0 | 4.1, 4.2, 4.2 (washington-1) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 57, 62, 68 (sydney-0) | 12, 15, 15 (sao-paulo-0) | 18, 22, 23 (washington-1) | 2.5, 17, 22 (tokyo-0) | 93, 96, 97 (washington-1) |
| workday | 54, 59, 61 (tokyo-1) | 13, 14, 15 (sao-paulo-0) | 20, 23, 24 (frankfurt-1) | 5.0, 9.0, 22 (tokyo-0) | 93, 95, 95 (frankfurt-1) |
| failover | 48, 57, 59 (sydney-0) | 12, 14, 15 (tokyo-1) | 21, 25, 27 (sao-paulo-1) | 0.0, 7.5, 19 (tokyo-0) | 89, 95, 99 (frankfurt-1) |
| relay_down | 48, 68, 68 (frankfurt-1) | 14, 16, 16 (tokyo-1) | 21, 30, 30 (frankfurt-0) | 4.1, 22, 22 (tokyo-0) | 91, 99, 99 (frankfurt-1) |
| back | 48, 60, 68 (frankfurt-1) | 14, 18, 19 (washington-0) | 22, 25, 26 (sao-paulo-0) | 0.0, 10, 19 (tokyo-0) | 93, 95, 100 (frankfurt-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 8.6 | 2.8 | 0.2 | 8.6, 27, 44 (tokyo-0) | 82, 190, 235 (tokyo-0) | 0.0, 0.0, 0.0 | 7255, 14266, 16625 (washington-0) |
| workday | 7.8 | 3.3 | 0.3 | 11, 19, 31 (tokyo-0) | 96, 163, 237 (tokyo-0) | 0.0, 0.0, 0.0 | 6485, 16036, 16108 (sao-paulo-0) |
| failover | 5.8 | 3.0 | 0.1 | 6.2, 24, 32 (tokyo-0) | 49, 129, 234 (tokyo-0) | 0.0, 0.0, 0.0 | 6753, 15041, 16625 (tokyo-1) |
| relay_down | 5.9 | 2.9 | 0.1 | 14, 36, 36 (tokyo-0) | 115, 239, 239 (tokyo-0) | 0.0, 0.0, 0.0 | 7485, 16623, 16623 (tokyo-1) |
| back | 7.6 | 3.9 | 0.2 | 9.1, 26, 27 (tokyo-0) | 75, 160, 230 (tokyo-0) | 0.0, 0.0, 0.0 | 6686, 15004, 16574 (tokyo-1) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | viewer_node 47%, viewer_moving 36%, author_node 7.4% | sao-paulo-1 45%, washington-1 21%, frankfurt-1 8.9% | viewer_node at sao-paulo-1 through sao-paulo-0 28%, viewer_moving at washington-1 through washington-0 12%, viewer_moving at sao-paulo-1 8.7% |
| workday | viewer_node 42%, viewer_moving 39%, author_node 14% | sao-paulo-1 51%, washington-1 16%, washington-0 8.2% | viewer_node at sao-paulo-1 through sao-paulo-0 28%, author_node at sao-paulo-1 through sao-paulo-0 11%, viewer_moving at washington-1 6.8% |
| failover | author_moving 61%, viewer_moving 24%, viewer_node 15% | washington-0 61%, washington-1 21%, sydney-1 13% | author_moving at washington-0 56%, viewer_moving at washington-1 through washington-0 16%, viewer_node at sydney-1 through sydney-0 11% |
| relay_down | viewer_node 56%, author_moving 37%, viewer_moving 5.3% | sydney-1 47%, sao-paulo-1 22%, frankfurt-1 16% | author_moving at sydney-1 through sydney-0 27%, viewer_node at sao-paulo-1 through sao-paulo-0 22%, viewer_node at sydney-1 through sydney-0 19% |
| back | viewer_node 79%, author_device 15%, viewer_moving 6.1% | sydney-1 43%, sao-paulo-1 31%, frankfurt-1 10% | viewer_node at sydney-1 through sydney-0 43%, viewer_node at sao-paulo-1 through sao-paulo-0 28%, author_device 15% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 651, 1270, 1942 (worker 3) | 23, 144, 218 (worker 1) | 45, 59, 61 (worker 9) |
| workday | 10 of 10 | 1139, 1786, 2114 (worker 6) | 105, 165, 209 (worker 1) | 55, 57, 59 (worker 5) |
| failover | 10 of 10 | 9241, 20054, 21889 (worker 6) | 163, 194, 487 (worker 8) | 55, 56, 58 (worker 5) |
| relay_down | 10 of 10 | 12190, 19137, 19923 (worker 0) | 65, 240, 668 (worker 8) | 55, 56, 58 (worker 5) |
| back | 10 of 10 | 6750, 12059, 12321 (worker 6) | 134, 305, 1163 (worker 8) | 55, 56, 57 (worker 5) |

# Round 2, set A

The run is **void**, with 2 violations. Of their boards, 2 are late, 0 lost and 0 unread. It had 61839 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 137, 188, 190 (worker 1) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 10397 | 0.3, 31 | 151, 1712 | 202, 1466 | 1630, 8159 | 1729, 5997 | 2.5 | 12 |
| workday | 23697 | 0.3, 9.0 | 144, 2966 | 201, 2048 | 1516, 12714 | 1860, 13107 | 2.6 | 11 |
| failover | 22944 | 0.3, 8.9 | 198, 13697 | 264, 12583 | 2327, 17957 | 2589, 24904 | 2.3 | 9.1 |
| relay_down | 23989 | 0.3, 12 | 135, 8978 | 215, 9765 | 1507, 12911 | 2245, 14025 | 2.3 | 8.2 |
| back | 25051 | 0.3, 9.0 | 244, 3146 | 334, 3473 | 1237, 7602 | 2359, 8389 | 2.9 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 1.9, 4.1, 4.5 (worker 1) | author_node at sao-paulo-1 |  |
| workday | 22, 24, 24 (worker 7) | author_node at washington-1 |  |
| failover | 16, 20, 22 (worker 4) | author_node at sydney-1 through sydney-0 |  |
| relay_down | 7.4, 12, 12 (worker 4) | author_node at tokyo-1 through tokyo-0 |  |
| back | 2.0, 2.5, 6.4 (worker 4) | author_node at tokyo-1 | 3.4, 4.0, 4.0 (washington-1) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 53, 64, 67 (washington-1) | 11, 15, 16 (sydney-0) | 15, 20, 25 (frankfurt-1) | 0.0, 20, 26 (sydney-1) | 91, 96, 97 (tokyo-1) |
| workday | 48, 56, 56 (sao-paulo-0) | 15, 16, 16 (washington-0) | 16, 24, 26 (frankfurt-1) | 0.0, 15, 23 (sydney-1) | 85, 96, 98 (tokyo-1) |
| failover | 49, 58, 63 (sao-paulo-0) | 14, 17, 18 (sydney-0) | 17, 24, 27 (sao-paulo-1) | 0.0, 11, 13 (tokyo-1) | 80, 98, 99 (tokyo-1) |
| relay_down | 48, 56, 56 (sao-paulo-0) | 15, 17, 17 (sao-paulo-0) | 16, 29, 29 (frankfurt-1) | 0.0, 19, 19 (sydney-1) | 77, 98, 98 (tokyo-1) |
| back | 52, 54, 61 (sao-paulo-0) | 14, 17, 19 (washington-0) | 15, 23, 27 (frankfurt-1) | 0.0, 12, 20 (sydney-1) | 78, 96, 99 (tokyo-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 9.1 | 2.4 | 0.3 | 5.3, 28, 81 (sydney-1) | 14, 179, 201 (tokyo-1) | 0.0, 0.0, 0.0 | 10337, 13373, 16611 (washington-1) |
| workday | 7.3 | 2.9 | 0.3 | 4.1, 28, 34 (sydney-1) | 22, 176, 178 (tokyo-1) | 0.0, 0.0, 0.0 | 10832, 14573, 16624 (washington-1) |
| failover | 6.1 | 2.7 | 0.2 | 4.2, 23, 27 (tokyo-1) | 12, 167, 169 (tokyo-1) | 0.0, 0.0, 0.0 | 11407, 12795, 13606 (frankfurt-0) |
| relay_down | 5.4 | 2.7 | 0.2 | 4.2, 25, 25 (tokyo-1) | 61, 181, 181 (tokyo-1) | 0.0, 0.0, 0.0 | 12036, 13674, 13674 (frankfurt-1) |
| back | 7.5 | 3.5 | 0.2 | 5.3, 29, 32 (sydney-1) | 23, 145, 167 (sydney-1) | 0.0, 0.0, 0.0 | 10741, 12521, 13478 (frankfurt-1) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | viewer_moving 49%, author_device 26%, viewer_node 24% | frankfurt-1 32%, sao-paulo-1 24%, washington-1 17% | viewer_moving at frankfurt-1 32%, author_device 26%, viewer_node at sao-paulo-1 16% |
| workday | viewer_moving 46%, viewer_node 38%, author_device 12% | frankfurt-1 69%, washington-1 13%, sao-paulo-1 3.8% | viewer_node at frankfurt-1 25%, viewer_moving at frankfurt-1 22%, author_device 12% |
| failover | viewer_moving 63%, author_moving 29%, author_device 5.1% | sydney-1 58%, washington-1 30%, tokyo-1 6.2% | viewer_moving at sydney-1 34%, author_moving at washington-1 23%, viewer_moving at sydney-1 through sydney-0 17% |
| relay_down | author_device 39%, viewer_moving 30%, viewer_node 13% | tokyo-1 58%, sydney-1 1.5%, frankfurt-1 1.4% | author_device 39%, viewer_moving at tokyo-1 through tokyo-0 21%, viewer_node at tokyo-1 13% |
| back | viewer_node 43%, author_device 34%, viewer_moving 20% | tokyo-1 47%, sydney-1 12%, washington-1 2.9% | viewer_node at tokyo-1 40%, author_device 34%, viewer_moving at sydney-1 through sydney-0 7.5% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 831, 2474, 2900 (worker 5) | 9.0, 221, 236 (worker 9) | 35, 63, 64 (worker 7) |
| workday | 10 of 10 | 1917, 7438, 8126 (worker 1) | 80, 285, 336 (worker 1) | 51, 55, 56 (worker 3) |
| failover | 10 of 10 | 12321, 17302, 17695 (worker 7) | 137, 457, 745 (worker 1) | 53, 56, 57 (worker 8) |
| relay_down | 10 of 10 | 8290, 13042, 13304 (worker 3) | 44, 195, 224 (worker 1) | 49, 56, 56 (worker 3) |
| back | 10 of 10 | 2507, 4686, 5243 (worker 7) | 93, 274, 383 (worker 1) | 53, 55, 55 (worker 3) |

# Round 2, set B

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61807 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 117, 144, 176 (worker 7) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11462 | 0.3, 51 | 17, 220 | 33, 208 | 385, 1221 | 934, 2015 | 1.3 | 7.2 |
| workday | 24527 | 0.2, 6.5 | 33, 414 | 53, 418 | 438, 1434 | 1057, 4620 | 2.2 | 8.3 |
| failover | 24411 | 0.2, 9.8 | 58, 502 | 98, 514 | 1475, 3965 | 1516, 5669 | 2.2 | 8.0 |
| relay_down | 24663 | 0.3, 5.5 | 47, 389 | 74, 399 | 502, 1622 | 1409, 6291 | 2.1 | 7.2 |
| back | 24976 | 0.3, 5.9 | 113, 733 | 191, 836 | 979, 3768 | 1671, 5931 | 2.5 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.2, 0.4, 0.4 (worker 7) | author_node at sydney-1 |  |
| workday | 1.4, 2.8, 3.8 (worker 5) | author_node at washington-0 |  |
| failover | 0.5, 0.6, 0.6 (worker 2) | author_node at frankfurt-0 |  |
| relay_down | 0.5, 0.8, 0.8 (worker 7) | author_node at sao-paulo-1 |  |
| back | 0.7, 0.8, 2.3 (worker 5) | author_node at sydney-1 | 2.9, 5.1, 5.1 (washington-0) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 38, 43, 48 (washington-0) | 14, 16, 17 (washington-0) | 7.1, 14, 19 (sao-paulo-1) | 0.0, 0.0, 3.2 (sao-paulo-1) | 56, 72, 76 (washington-0) |
| workday | 43, 50, 54 (washington-0) | 17, 18, 19 (washington-0) | 13, 18, 19 (sydney-0) | 0.0, 3.8, 3.9 (sydney-1) | 73, 79, 90 (washington-0) |
| failover | 48, 57, 59 (sao-paulo-0) | 15, 16, 17 (sao-paulo-1) | 15, 20, 22 (sydney-1) | 0.0, 4.1, 21 (sydney-1) | 83, 89, 92 (sydney-1) |
| relay_down | 44, 51, 51 (tokyo-0) | 16, 18, 18 (frankfurt-1) | 16, 22, 22 (sydney-1) | 0.0, 13, 13 (sydney-1) | 77, 85, 85 (sydney-1) |
| back | 48, 57, 59 (washington-0) | 16, 17, 17 (washington-1) | 18, 21, 22 (frankfurt-1) | 0.0, 9.6, 9.9 (frankfurt-1) | 86, 91, 94 (frankfurt-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 5.0 | 1.7 | 0.5 | 2.1, 3.7, 6.4 (sao-paulo-1) | 17, 94, 141 (sao-paulo-1) | 0.0, 0.0, 0.0 | 11829, 12521, 12677 (washington-0) |
| workday | 5.6 | 2.5 | 0.3 | 2.9, 5.4, 6.5 (sydney-0) | 20, 113, 120 (sydney-0) | 0.0, 0.0, 0.0 | 11285, 12961, 13011 (washington-0) |
| failover | 5.4 | 2.4 | 0.2 | 4.3, 7.5, 21 (sydney-1) | 7.3, 126, 199 (sydney-1) | 0.0, 0.0, 0.0 | 10253, 12832, 12971 (frankfurt-1) |
| relay_down | 4.7 | 2.3 | 0.2 | 3.2, 12, 12 (sydney-1) | 14, 181, 181 (sydney-1) | 0.0, 0.0, 0.0 | 11232, 13217, 13217 (frankfurt-1) |
| back | 7.0 | 3.4 | 0.2 | 7.0, 16, 16 (frankfurt-1) | 22, 141, 149 (sydney-1) | 0.0, 0.0, 0.0 | 10218, 12621, 13155 (frankfurt-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 52%, detour 21%, viewer_node 17% | sao-paulo-1 30%, washington-1 22%, frankfurt-1 21% | author_node at sao-paulo-1 22%, detour at washington-1 16%, author_node at frankfurt-1 15% |
| workday | author_node 77%, generator 10%, viewer_node 8.9% | sao-paulo-1 21%, tokyo-0 17%, tokyo-1 15% | author_node at sao-paulo-1 18%, author_node at tokyo-0 16%, author_node at tokyo-1 13% |
| failover | viewer_moving 42%, author_device 36%, viewer_node 11% | washington-1 23%, washington-0 16%, frankfurt-0 7.8% | author_device 36%, viewer_moving at washington-1 21%, viewer_moving at washington-0 15% |
| relay_down | author_node 75%, viewer_node 13%, generator 11% | sao-paulo-1 50%, sydney-1 16%, frankfurt-1 11% | author_node at sao-paulo-1 40%, author_node at sydney-1 16%, generator 11% |
| back | author_node 64%, viewer_node 21%, viewer_moving 8.5% | sydney-1 55%, frankfurt-1 9.5%, tokyo-1 8.9% | author_node at sydney-1 39%, viewer_node at sydney-1 16%, author_node at frankfurt-1 8.7% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 67, 227, 336 (worker 5) | 2.5, 56, 99 (worker 5) | 26, 30, 44 (worker 7) |
| workday | 10 of 10 | 145, 442, 696 (worker 5) | 9.7, 141, 218 (worker 5) | 44, 53, 53 (worker 7) |
| failover | 10 of 10 | 418, 864, 1262 (worker 3) | 81, 122, 206 (worker 7) | 50, 54, 57 (worker 1) |
| relay_down | 10 of 10 | 167, 340, 655 (worker 5) | 27, 107, 291 (worker 5) | 47, 53, 54 (worker 7) |
| back | 10 of 10 | 422, 717, 1188 (worker 5) | 54, 217, 389 (worker 5) | 54, 56, 58 (worker 3) |

# Round 2, set C

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61785 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 128, 175, 190 (worker 1) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11256 | 0.3, 51 | 28, 598 | 58, 561 | 647, 1720 | 1057, 3375 | 1.7 | 7.9 |
| workday | 24513 | 0.2, 4.5 | 51, 475 | 98, 602 | 750, 3621 | 1212, 5439 | 2.3 | 9.1 |
| failover | 24351 | 0.2, 18 | 104, 1434 | 203, 938 | 1622, 4194 | 1958, 6717 | 2.4 | 8.4 |
| relay_down | 24550 | 0.3, 33 | 81, 680 | 170, 725 | 733, 1966 | 1933, 7602 | 2.4 | 7.8 |
| back | 24988 | 0.3, 3.9 | 154, 1180 | 270, 1548 | 1221, 4227 | 2032, 8389 | 2.8 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.2, 0.4, 2.0 (worker 1) | author_node at sydney-1 |  |
| workday | 2.0, 3.4, 6.6 (worker 1) | author_node at washington-1 |  |
| failover | 0.8, 0.9, 1.3 (worker 1) | author_node at sao-paulo-0 |  |
| relay_down | 0.7, 0.9, 1.5 (worker 1) | author_node at sao-paulo-1 |  |
| back | 0.7, 1.4, 2.3 (worker 1) | author_node at sydney-1 | 4.3, 5.2, 5.2 (washington-1) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 41, 48, 48 (washington-1) | 14, 15, 15 (frankfurt-1) | 14, 21, 21 (sao-paulo-1) | 0.0, 5.8, 8.7 (sao-paulo-1) | 74, 80, 85 (sao-paulo-1) |
| workday | 43, 50, 52 (washington-1) | 16, 16, 17 (sydney-0) | 15, 21, 21 (washington-1) | 0.0, 7.8, 9.5 (sao-paulo-1) | 78, 87, 88 (sao-paulo-1) |
| failover | 47, 55, 62 (sao-paulo-0) | 13, 16, 17 (sydney-0) | 16, 24, 27 (frankfurt-0) | 0.0, 8.0, 9.4 (sao-paulo-1) | 75, 98, 98 (frankfurt-0) |
| relay_down | 42, 54, 54 (sao-paulo-0) | 15, 16, 16 (sydney-0) | 18, 30, 30 (sao-paulo-1) | 1.1, 9.9, 9.9 (frankfurt-0) | 77, 96, 96 (sao-paulo-1) |
| back | 48, 53, 55 (washington-0) | 15, 17, 18 (washington-1) | 19, 26, 26 (sao-paulo-1) | 0.0, 4.6, 11 (sao-paulo-1) | 83, 94, 98 (sao-paulo-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 5.7 | 2.0 | 0.2 | 3.1, 7.4, 13 (sao-paulo-1) | 31, 148, 168 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10741, 12938, 13010 (washington-0) |
| workday | 6.1 | 2.7 | 0.3 | 5.6, 8.6, 13 (sao-paulo-1) | 53, 136, 156 (sao-paulo-1) | 0.0, 0.0, 0.0 | 11335, 12846, 13210 (washington-0) |
| failover | 5.6 | 2.6 | 0.2 | 3.7, 20, 29 (sao-paulo-1) | 22, 144, 150 (frankfurt-0) | 0.0, 0.0, 0.0 | 11452, 12657, 13217 (frankfurt-0) |
| relay_down | 4.9 | 2.7 | 0.2 | 5.5, 18, 18 (sao-paulo-1) | 98, 166, 166 (frankfurt-0) | 0.0, 0.0, 0.0 | 11231, 13332, 13332 (frankfurt-0) |
| back | 7.1 | 3.6 | 0.2 | 9.7, 16, 30 (sao-paulo-1) | 74, 124, 145 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10429, 12374, 13161 (frankfurt-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 86%, viewer_node 10%, author_moving 2.6% | frankfurt-0 87%, sao-paulo-0 4.8%, sydney-1 3.2% | author_node at frankfurt-0 77%, viewer_node at frankfurt-0 9.5%, author_node at sao-paulo-0 4.8% |
| workday | author_node 61%, viewer_node 22%, author_moving 9.2% | sydney-1 42%, frankfurt-0 19%, washington-1 17% | author_node at sydney-1 22%, author_node at frankfurt-0 18%, viewer_node at sydney-1 through sydney-0 11% |
| failover | viewer_moving 41%, viewer_node 39%, author_device 17% | washington-0 30%, frankfurt-0 21%, sao-paulo-1 12% | viewer_moving at washington-0 30%, viewer_node at frankfurt-0 20%, author_device 17% |
| relay_down | author_node 73%, viewer_node 12%, author_device 5.8% | sydney-0 24%, sydney-1 20%, frankfurt-0 13% | author_node at sydney-0 23%, author_node at sydney-1 18%, author_node at frankfurt-0 13% |
| back | author_node 70%, viewer_node 18%, author_device 5.8% | frankfurt-0 23%, tokyo-1 18%, tokyo-0 18% | author_node at tokyo-0 17%, author_node at tokyo-1 14%, author_node at frankfurt-0 11% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 181, 281, 1012 (worker 1) | 3.2, 14, 283 (worker 1) | 30, 33, 49 (worker 1) |
| workday | 10 of 10 | 371, 500, 889 (worker 1) | 32, 77, 285 (worker 1) | 49, 53, 54 (worker 9) |
| failover | 10 of 10 | 1057, 1819, 2605 (worker 9) | 68, 142, 303 (worker 1) | 52, 57, 58 (worker 5) |
| relay_down | 10 of 10 | 315, 410, 881 (worker 1) | 27, 62, 358 (worker 1) | 49, 56, 56 (worker 9) |
| back | 10 of 10 | 614, 1090, 1622 (worker 1) | 70, 126, 557 (worker 1) | 54, 57, 57 (worker 5) |

# Round 3, set A

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61789 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 122, 194, 198 (worker 1) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11065 | 0.3, 51 | 40, 590 | 67, 643 | 1122, 4112 | 1294, 4293 | 1.9 | 9.0 |
| workday | 24113 | 0.2, 8.1 | 101, 4080 | 120, 1180 | 1106, 10682 | 1556, 8520 | 2.6 | 9.9 |
| failover | 24372 | 0.3, 8.1 | 160, 3342 | 209, 2007 | 1466, 8520 | 2212, 10617 | 2.6 | 8.8 |
| relay_down | 24369 | 0.3, 51 | 143, 1860 | 137, 1696 | 1556, 5243 | 2572, 12583 | 2.5 | 8.4 |
| back | 24971 | 0.3, 5.7 | 254, 1491 | 307, 1368 | 963, 3572 | 2228, 8847 | 3.0 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.6, 0.8, 1.3 (worker 0) | author_node at frankfurt-0 |  |
| workday | 7.7, 9.4, 11 (worker 7) | author_node at tokyo-1 |  |
| failover | 2.0, 5.3, 6.2 (worker 7) | author_node at sydney-1 |  |
| relay_down | 2.4, 3.4, 3.8 (worker 8) | viewer_node at tokyo-1 |  |
| back | 1.5, 2.1, 2.1 (worker 7) | author_node at sydney-1 | 3.7, 3.8, 3.8 (washington-0) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 43, 49, 49 (tokyo-0) | 14, 15, 16 (sydney-0) | 14, 21, 27 (tokyo-1) | 1.1, 15, 17 (sydney-1) | 77, 87, 93 (tokyo-1) |
| workday | 46, 50, 50 (sao-paulo-0) | 16, 17, 17 (washington-1) | 16, 22, 25 (tokyo-1) | 0.0, 12, 15 (sydney-1) | 81, 91, 97 (tokyo-1) |
| failover | 47, 58, 69 (frankfurt-1) | 13, 17, 17 (tokyo-0) | 16, 20, 26 (tokyo-1) | 0.0, 12, 21 (sydney-1) | 83, 96, 101 (sydney-1) |
| relay_down | 45, 60, 60 (frankfurt-1) | 16, 17, 17 (tokyo-0) | 18, 27, 27 (tokyo-1) | 0.0, 16, 16 (sydney-1) | 85, 96, 96 (tokyo-1) |
| back | 49, 53, 60 (frankfurt-1) | 15, 17, 19 (washington-0) | 17, 20, 23 (tokyo-1) | 0.0, 8.9, 17 (sydney-1) | 84, 94, 95 (tokyo-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 6.5 | 2.3 | 0.2 | 3.6, 22, 48 (sydney-1) | 59, 174, 191 (tokyo-1) | 0.0, 0.0, 0.0 | 11797, 12444, 12905 (washington-0) |
| workday | 6.7 | 2.9 | 0.3 | 4.0, 24, 39 (sydney-1) | 48, 164, 165 (tokyo-1) | 0.0, 0.0, 0.0 | 11814, 13056, 13211 (washington-0) |
| failover | 5.9 | 2.8 | 0.1 | 4.2, 21, 31 (sydney-1) | 43, 165, 169 (tokyo-1) | 0.0, 0.0, 0.0 | 11945, 12568, 13757 (frankfurt-1) |
| relay_down | 5.5 | 2.7 | 0.2 | 5.3, 45, 45 (sydney-1) | 30, 177, 177 (sydney-1) | 0.0, 0.0, 0.0 | 12096, 14051, 14051 (frankfurt-1) |
| back | 7.4 | 3.6 | 0.2 | 5.0, 20, 67 (sydney-1) | 24, 143, 158 (sydney-1) | 0.0, 0.0, 0.0 | 11473, 12559, 12595 (frankfurt-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 62%, author_link 18%, viewer_node 14% | sydney-1 28%, sao-paulo-1 20%, frankfurt-1 15% | author_link 18%, author_node at sao-paulo-1 17%, author_node at sydney-1 15% |
| workday | viewer_moving 36%, author_device 31%, viewer_node 27% | tokyo-1 61%, sydney-1 6.0%, washington-1 1.3% | author_device 31%, viewer_node at tokyo-1 25%, viewer_moving at tokyo-1 22% |
| failover | viewer_node 59%, viewer_moving 41%, author_moving 0.3% | sydney-1 73%, washington-1 20%, tokyo-1 7.6% | viewer_node at sydney-1 51%, viewer_moving at washington-1 19%, viewer_moving at sydney-1 11% |
| relay_down | viewer_node 49%, author_node 33%, viewer_moving 15% | tokyo-1 49%, sydney-1 29%, sao-paulo-1 16% | author_node at tokyo-1 30%, viewer_node at sydney-1 through sydney-0 19%, viewer_node at sao-paulo-1 14% |
| back | viewer_node 75%, author_node 13%, viewer_moving 6.6% | sao-paulo-1 29%, frankfurt-1 25%, tokyo-1 22% | viewer_node at frankfurt-1 24%, viewer_node at tokyo-1 18%, viewer_node at sydney-1 through sydney-0 16% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 487, 631, 750 (worker 1) | 5.0, 36, 223 (worker 1) | 33, 43, 63 (worker 1) |
| workday | 10 of 10 | 1384, 6586, 6881 (worker 9) | 40, 205, 230 (worker 1) | 51, 55, 57 (worker 1) |
| failover | 10 of 10 | 1860, 4129, 7897 (worker 4) | 118, 330, 350 (worker 1) | 53, 55, 56 (worker 3) |
| relay_down | 10 of 10 | 1393, 2425, 3752 (worker 8) | 31, 158, 270 (worker 1) | 49, 55, 56 (worker 4) |
| back | 10 of 10 | 1483, 2228, 2343 (worker 8) | 93, 249, 434 (worker 1) | 52, 55, 56 (worker 3) |

# Round 3, set B

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61789 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 143, 166, 169 (worker 9) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11431 | 0.3, 3.7 | 30, 313 | 54, 332 | 473, 1868 | 1016, 2736 | 1.4 | 7.5 |
| workday | 24517 | 0.2, 5.4 | 61, 541 | 95, 668 | 639, 5276 | 1245, 5964 | 2.3 | 9.0 |
| failover | 24365 | 0.2, 7.8 | 94, 1843 | 133, 713 | 1319, 5636 | 1688, 6619 | 2.3 | 8.4 |
| relay_down | 24444 | 0.3, 11 | 67, 1188 | 99, 1139 | 872, 2392 | 1737, 8585 | 2.2 | 7.8 |
| back | 25378 | 0.3, 5.0 | 135, 1065 | 184, 1020 | 602, 3228 | 1753, 6652 | 2.6 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.4, 0.5, 0.6 (worker 9) | author_node at washington-1 |  |
| workday | 1.9, 3.1, 3.6 (worker 5) | author_node at washington-1 |  |
| failover | 1.0, 1.6, 1.9 (worker 6) | author_node at washington-1 |  |
| relay_down | 0.7, 1.4, 2.2 (worker 1) | author_node at sao-paulo-1 |  |
| back | 0.5, 0.7, 2.7 (worker 5) | author_node at frankfurt-0 | 2.7, 6.5, 6.5 (washington-0) |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 35, 43, 50 (washington-0) | 15, 18, 18 (sydney-0) | 13, 21, 22 (sao-paulo-1) | 0.0, 3.7, 13 (sao-paulo-1) | 64, 85, 86 (washington-0) |
| workday | 43, 52, 54 (washington-0) | 18, 19, 19 (sao-paulo-0) | 18, 23, 24 (washington-0) | 0.0, 7.5, 15 (sao-paulo-1) | 83, 91, 95 (washington-0) |
| failover | 49, 58, 60 (sao-paulo-0) | 16, 19, 19 (tokyo-0) | 17, 22, 24 (sao-paulo-1) | 0.0, 5.6, 8.3 (sao-paulo-1) | 83, 94, 98 (sao-paulo-1) |
| relay_down | 46, 57, 57 (tokyo-0) | 18, 19, 19 (sao-paulo-0) | 18, 28, 28 (sao-paulo-1) | 0.0, 11, 11 (sao-paulo-1) | 85, 97, 97 (sao-paulo-1) |
| back | 51, 58, 60 (washington-0) | 16, 18, 18 (sydney-0) | 18, 22, 24 (sao-paulo-1) | 0.0, 8.7, 12 (sao-paulo-1) | 89, 93, 96 (sao-paulo-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 5.1 | 2.0 | 0.4 | 3.1, 6.9, 16 (sao-paulo-1) | 70, 152, 200 (sao-paulo-1) | 0.0, 0.0, 0.0 | 11751, 12653, 13387 (washington-0) |
| workday | 5.9 | 2.8 | 0.3 | 4.7, 8.5, 17 (sao-paulo-1) | 66, 158, 183 (sao-paulo-1) | 0.0, 0.0, 0.0 | 11903, 12962, 13067 (washington-1) |
| failover | 5.6 | 2.6 | 0.2 | 4.3, 7.8, 23 (sao-paulo-1) | 24, 128, 129 (sao-paulo-1) | 0.0, 0.0, 0.0 | 9847, 13125, 13202 (frankfurt-1) |
| relay_down | 5.0 | 2.5 | 0.2 | 4.8, 21, 21 (sao-paulo-1) | 67, 158, 158 (sydney-1) | 0.0, 0.0, 0.0 | 10850, 13436, 13436 (frankfurt-1) |
| back | 7.2 | 3.5 | 0.2 | 5.2, 13, 22 (sao-paulo-1) | 29, 144, 160 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10244, 13175, 14045 (frankfurt-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 83%, viewer_node 8.3%, generator 7.7% | sao-paulo-0 26%, sao-paulo-1 22%, sydney-0 18% | author_node at sao-paulo-0 23%, author_node at sao-paulo-1 21%, author_node at sydney-0 18% |
| workday | author_node 61%, viewer_node 20%, author_moving 7.3% | washington-1 17%, sao-paulo-1 15%, tokyo-1 14% | author_node at washington-1 13%, author_node at sydney-0 8.5%, author_node at sao-paulo-0 8.4% |
| failover | viewer_moving 52%, viewer_node 48% | sao-paulo-1 53%, washington-1 36%, frankfurt-1 11% | viewer_node at sao-paulo-1 46%, viewer_moving at washington-1 36%, viewer_moving at frankfurt-1 11% |
| relay_down | author_node 63%, viewer_moving 23%, viewer_node 7.8% | sao-paulo-1 82%, sydney-1 10%, frankfurt-1 4.3% | author_node at sao-paulo-1 52%, viewer_moving at sao-paulo-1 23%, author_node at sydney-1 10% |
| back | author_node 50%, viewer_node 24%, generator 11% | sydney-0 17%, sao-paulo-0 15%, washington-0 15% | author_node at sao-paulo-0 14%, author_node at sydney-0 14%, generator 11% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 163, 281, 594 (worker 5) | 4.3, 69, 201 (worker 5) | 31, 33, 44 (worker 7) |
| workday | 10 of 10 | 358, 614, 655 (worker 5) | 44, 211, 225 (worker 5) | 48, 53, 55 (worker 1) |
| failover | 10 of 10 | 1614, 2195, 3850 (worker 2) | 94, 256, 272 (worker 5) | 51, 54, 55 (worker 1) |
| relay_down | 10 of 10 | 1065, 1720, 1737 (worker 5) | 29, 156, 365 (worker 5) | 49, 55, 55 (worker 1) |
| back | 10 of 10 | 481, 1565, 2638 (worker 1) | 58, 230, 549 (worker 5) | 54, 55, 57 (worker 1) |

# Round 3, set C

The run is **void**, with 0 violations. Of their boards, 0 are late, 0 lost and 0 unread. It had 61808 devices.
Three figures are for half of the machines, 90% and the last. Set-up took 157, 198, 199 (worker 1) s.

Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and signatures need.

| Phase | Edits a second | Limit for seen | Seen | Saved | Catch-up, whole | Change, whole | Limit for cores | Cores |
|---|---|---|---|---|---|---|---|---|
| warm_up | 11016 | 0.3, 2.9 | 34, 494 | 65, 522 | 745, 2589 | 1163, 3539 | 1.9 | 9.1 |
| workday | 24013 | 0.2, 5.5 | 58, 586 | 89, 676 | 635, 3801 | 1221, 5079 | 2.5 | 10 |
| failover | 24108 | 0.2, 7.0 | 64, 1024 | 106, 971 | 1327, 6390 | 1565, 7176 | 2.4 | 8.3 |
| relay_down | 24313 | 0.3, 27 | 49, 485 | 83, 485 | 518, 1499 | 1524, 6193 | 2.2 | 7.5 |
| back | 25077 | 0.3, 11 | 100, 860 | 160, 1012 | 676, 2007 | 1622, 5505 | 2.7 | 11 |

When the edits of each phase were all saved and seen, in seconds after its end.

| Phase | Workers finished | The last edit waited for | Restarted nodes caught up |
|---|---|---|---|
| warm_up | 0.4, 0.5, 0.6 (worker 1) | author_node at sydney-1 through sydney-0 |  |
| workday | 1.4, 2.7, 11 (worker 1) | author_node at washington-1 |  |
| failover | 0.6, 0.8, 0.9 (worker 1) | author_node at frankfurt-1 |  |
| relay_down | 0.6, 0.8, 0.8 (worker 9) | author_node at sao-paulo-1 |  |
| back | 0.5, 0.7, 1.0 (worker 1) | author_node at sydney-0 | 4.2, 4.2, 4.2 |

Each node's main thread, in % of the time. Outside a turn it waits for work.

| Phase | Computing | Sending | Waiting for a processor | Held in a turn | In a turn |
|---|---|---|---|---|---|
| warm_up | 45, 53, 54 (washington-0) | 14, 16, 16 (frankfurt-1) | 11, 20, 25 (sao-paulo-1) | 0.0, 1.1, 15 (sao-paulo-1) | 70, 88, 92 (sao-paulo-1) |
| workday | 48, 53, 54 (washington-0) | 16, 16, 17 (washington-0) | 15, 23, 24 (sao-paulo-1) | 0.0, 0.4, 13 (sao-paulo-1) | 77, 90, 94 (sao-paulo-1) |
| failover | 45, 59, 61 (frankfurt-1) | 16, 18, 18 (tokyo-0) | 15, 21, 26 (sao-paulo-1) | 0.0, 0.0, 7.3 (sao-paulo-1) | 73, 94, 98 (sao-paulo-1) |
| relay_down | 44, 52, 52 (frankfurt-1) | 16, 17, 17 (sao-paulo-0) | 16, 25, 25 (sao-paulo-1) | 0.0, 8.8, 8.8 (sao-paulo-1) | 74, 93, 93 (sao-paulo-1) |
| back | 50, 56, 58 (frankfurt-1) | 16, 18, 18 (washington-0) | 18, 20, 24 (sao-paulo-1) | 0.0, 0.0, 9.5 (sao-paulo-1) | 81, 92, 93 (sao-paulo-1) |

All threads of all nodes, and their machines.

| Phase | Cores computing | Sending | On disk | A sync, ms | Taken by the host, % of a core | Packets dropped a second | Sessions |
|---|---|---|---|---|---|---|---|
| warm_up | 6.7 | 2.2 | 0.2 | 2.9, 7.8, 27 (sao-paulo-1) | 35, 94, 198 (sao-paulo-1) | 0.0, 0.0, 0.0 | 9676, 13081, 13091 (washington-1) |
| workday | 6.9 | 2.8 | 0.3 | 3.8, 8.9, 22 (sao-paulo-1) | 30, 59, 175 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10471, 12991, 13125 (washington-1) |
| failover | 5.6 | 2.6 | 0.2 | 3.3, 7.8, 26 (sao-paulo-1) | 18, 64, 140 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10607, 12830, 13142 (frankfurt-0) |
| relay_down | 4.9 | 2.4 | 0.2 | 3.9, 16, 16 (sao-paulo-1) | 50, 154, 154 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10689, 13294, 13294 (frankfurt-0) |
| back | 7.2 | 3.4 | 0.2 | 5.5, 12, 18 (sao-paulo-1) | 27, 42, 150 (sao-paulo-1) | 0.0, 0.0, 0.0 | 10267, 12627, 12968 (frankfurt-0) |

What the slowest 1% of seen edits waited for.

| Phase | Steps | Nodes | Both |
|---|---|---|---|
| warm_up | author_node 91%, viewer_node 5.3%, viewer_moving 1.8% | sao-paulo-0 40%, sydney-1 21%, frankfurt-0 14% | author_node at sao-paulo-0 40%, author_node at sydney-1 20%, author_node at frankfurt-0 14% |
| workday | author_node 80%, viewer_node 7.3%, generator 5.8% | frankfurt-1 32%, washington-1 15%, tokyo-0 13% | author_node at frankfurt-1 30%, author_node at washington-1 13%, author_node at tokyo-0 8.3% |
| failover | author_device 34%, viewer_node 33%, viewer_moving 25% | sao-paulo-1 28%, washington-0 15%, frankfurt-1 7.3% | author_device 34%, viewer_node at sao-paulo-1 28%, viewer_moving at washington-0 15% |
| relay_down | author_node 89%, viewer_node 5.5%, generator 3.1% | sydney-1 39%, sao-paulo-0 28%, frankfurt-1 13% | author_node at sydney-1 39%, author_node at sao-paulo-0 28%, author_node at frankfurt-1 12% |
| back | author_node 79%, viewer_node 11%, generator 8.0% | frankfurt-0 27%, tokyo-0 24%, frankfurt-1 21% | author_node at tokyo-0 23%, author_node at frankfurt-0 23%, author_node at frankfurt-1 14% |

The lab's own workers.

| Phase | Timed | Seen at p99, ms | Generator's lag at p99, ms | Threads busy, % |
|---|---|---|---|---|
| warm_up | 10 of 10 | 254, 369, 684 (worker 1) | 3.8, 99, 261 (worker 1) | 31, 44, 49 (worker 1) |
| workday | 10 of 10 | 330, 516, 963 (worker 1) | 42, 156, 317 (worker 1) | 49, 53, 53 (worker 5) |
| failover | 10 of 10 | 479, 1524, 3621 (worker 6) | 83, 146, 422 (worker 1) | 51, 54, 54 (worker 5) |
| relay_down | 10 of 10 | 203, 324, 639 (worker 1) | 15, 51, 200 (worker 1) | 47, 52, 55 (worker 9) |
| back | 10 of 10 | 340, 618, 1286 (worker 1) | 57, 156, 406 (worker 1) | 53, 54, 56 (worker 5) |

