# An eighth of the peak, with health by the wait and closed cells

**The main number has not improved.** The first merged version was far worse than 0.7 at this size. After its repairs, one run on decent machines matched one of 0.7's nodes, at a p99 of about 400 ms, and a cell with three slow machines still takes 3 to 4 s.
Every run here was void, since the lab's own machines made 1% of edits 100 ms late or more. None lost a board.

## The question

Nodes now judge themselves by the wait that devices meet, ration handshakes and send devices elsewhere, and a device keeps its standby in its cell. All of that was tuned on one machine, with nodes that had a few percent of a processor.
At the peak's real load on each node, with hosts that steal time, do those rules stay quiet on sound nodes, and do they carry a node that loses half its processor? And does `scripts/many-machines` work on separate machines?

One machine of 32 cores carries a thirty-second of the peak, which is one node a relay and so only one cell. An eighth is the smallest size that has several cells at full load and [figures of 0.7](the-whole-peak-on-0.7.md) to compare with.

## The eighth

Commit 271c0805 played [0.7's timeline and a slow phase](an-eighth-of-the-peak-on-0.8/eighth.toml) with `--scale 0.125 --nodes 4 --seed 83`, on 20 four-core machines for nodes and 28 for 131,600 devices.
Links had the regions' round trips and 0.1% loss, through tunnels on the machines' own cores. The script worked at the first try, and printed [the whole table](an-eighth-of-the-peak-on-0.8/eighth.md).

| Seen, ms above the links: median, p99 | Limit | 0.7, on other machines | 271c0805 |
|---|---|---|---|
| Peak | 5 to 40 | 17, 109 | 37, 975 |
| Burst | 5 to 40 | 25, 1,670 | 39, 2,114 |
| A relay killed | 150 | 38, 500 | 89, 9,175 |
| Storm | 85 | 29, 483 | 105, 2,327 |
| A relay silent | 245 | 39, 1,490 | 102, 4,784 |
| Two nodes at 40% | | | 133, 3,047 |
| Cores at the peak | 5.9 | 15.8 | 17.1 |

Half of the workers were set up after 119 s, 90% after 164, and the last after 232. That one's generator was also the latest in nearly every phase.
At the peak the median main thread computed for 42% of the time, sent for 15% and waited for a processor for 17%. Of 17 cores, 11 computed, 5.5 sent and 0.5 served the disk.
The slowest 1% waited at the author's node in 62% of cases. In the faults they waited in one cell, three of whose machines lost one to three cores to their hosts.

There were 7 violations. Six were devices of the two largest teams that ended behind, and fresh devices read both boards whole. The other was a publishing of key packages that never ended in set-up, and is not traced.

All 20 nodes called themselves slow at some time, and sessions began twice as often as on 0.7. [Four rules were taken back](stepping-back-by-the-wait.md#the-first-version-was-worse-than-07-at-scale) on that evidence, and [four changed on devices](closing-the-cells.md).

## The second question

The eighth was far worse than 0.7's. Is that the nodes, their turns of 2 ms, or the devices? One machine could not tell, since its own load hid the difference. Three federations of a sixteenth each play the same load side by side.

Each had ten machines for nodes and ten for devices, and played [the small and medium teams](an-eighth-of-the-peak-on-0.8/part.toml) with `--scale 0.0625 --nodes 2 --seed 84`. The devices were always of 0.8.
Two more rounds on the same three sets of machines then asked whether the repairs sufficed, and whether sending devices away helps at all. [Their tables](an-eighth-of-the-peak-on-0.8/sixteenths.md) are beside this entry, and the counts below come from their reports.

| Set | Nodes | Cores stolen from the median and worst node | Seen when calm: median, p99 | p99 at a kill | Sessions begun in 45 s | False alarms | µs an edit |
|---|---|---|---|---|---|---|---|
| A | 271c0805, turns of 1 ms | 0.5, 1.9 | 212, 4,260 | 4,588 | 76,800 | 34,500 | 409 |
| A | 8139a72b | 0.2, 1.8 | 144, 2,966 | 13,697 | 59,400 | 38,400 | 445 |
| A | 8139a72b, sending nobody away | 0.5, 1.7 | 101, 4,080 | 3,342 | 64,800 | 119,300 | 412 |
| B | 0.7.0 | 0.5, 1.0 | 48, 399 | 586 | 9,600 | 0 | 358 |
| B | 8139a72b | 0.2, 1.2 | 33, 414 | 502 | 9,400 | 0 | 340 |
| B | 8139a72b, turns of 1 ms | 0.7, 1.8 | 61, 541 | 1,843 | 34,200 | 22,200 | 366 |
| C | 271c0805 | 1.0, 2.4 | 299, 1,221 | 10,617 | 101,200 | 28,600 | 474 |
| C | 8139a72b, sending nobody away | 0.5, 1.6 | 51, 475 | 1,434 | 40,300 | 42,100 | 371 |
| C | 8139a72b | 0.3, 1.8 | 58, 586 | 1,024 | 33,400 | 50,000 | 417 |

False alarms are `Unheard` messages to devices while no node was down. Each row is one run. One had two late boards, and the others no violation.

- **The machines decide more than the build.** Set B's two runs of one build differ more than two builds did there. Their turns differed too, but so did the stolen time.
- **Wrong guess:** after the first round we blamed the nodes, and after the second the sending away. But 0.7's nodes had drawn the best machines, and swapping the two variants between A and C showed no clear gain. So sending away stays, and [the other design](stepping-back-by-the-wait/only-if-starved.patch) is a patch.
  Nodes of 0.7 never ran on A or C, so **nothing here shows that 0.8 is as good as 0.7 on bad machines.**
- **Moves go with false alarms.** Every run in which the worst node lost over 1.5 cores had 22,000 or more, and three to ten times the sessions. A host's stall of 150 ms moves all of a node's devices, at two handshakes each.
- **No run came under 400 ms,** where 0.7's eighth had 109, although the median worker of the two best had 145 and 163. It is the same with 0.7's nodes, and 77 to 80% of it is charged to the author's node. So it lies in 0.8's devices, in the lab's changes, or in workers that were late by over 100 ms. It is not traced.

## On one quiet machine

`workday --time-scale 0.5` then ran on 32 quiet cores, in turn with 0.7.0, with fresh seeds. No run was void or had a violation.

| | 1bf4b821 | fe2d9f39 |
|---|---|---|
| Seen at p99, ms | 46, 45, 45 | **124, 52, 141** |
| Saved at p99, ms | 60, 65, 56 | 116, 61, 68 |
| Dials | 13,610, 14,994, 13,916 | 16,863, 14,928, 17,333 |
| µs an edit | 359, 351, 346 | 333, 330, 332 |
| Bytes an edit, to devices and on trunks | 4,090, 3,942, 3,927 | 3,797, 3,766, 3,782 |
| Memory, MiB | 2,596, 2,634, 2,571 | 2,726, 2,661, 2,660 |

An edit costs 5% less, and **the slowest 1% is up to three times as slow.** The two bad runs have the most dials. So a longer tail shows with one node a relay and no slow machine, and can be traced without many machines.

## What to do next

1. Trace the tail on one quiet machine, by `tessellate-lab table` and `--node-lab`. Then give workers more machines, so that large runs are valid.
2. Let a device that hears an alarm ask its standby too, and stay until the node is really gone.
3. Compare builds only in turn on the same machines, and swap them at least once. A sixteenth costs about 8 core-hours a run.
