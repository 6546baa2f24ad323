# A tenth of the peak on 0.6

## The question

One machine of 32 cores carries a thirty-second of `full/workday.toml`, on one node a relay. That leaves three things open.

1. Is a tenth clean? Release 0.4.0's was not, and one device there never finished catching up. Sending once, forwarding and standbys have since replaced much of that path.
2. What do standbys and forwarding cost where gateways and owners are different machines? Relays' CPU rose by 45% on one machine, and nothing was profiled.
3. Which step of the whole peak's set-up or faults fails first?

A tenth needs about 15 cores for nodes and more for devices. The smallest layout that gives each node the peak's share and its own network has 20 machines for nodes and 20 for devices, each with four cores.

## Two runs at 8c0ab62e

**Neither is clean.** Both played `--scale 0.1 --nodes 4` with a calm phase of 90 s in place of 300, and with the teams' own workers cut to a tenth. The machines' tunnels added the regions' round trips and 0.1% loss, with packets of 9,000 bytes.
The tunnels used 0.6 cores of each relay machine when calm, and hosts took up to 1.1 cores from a machine. The two runs cost 55 core-hours. [The reports and two profiles](a-tenth-of-the-peak-on-0.6) are beside this file.

| Excess at p99, in ms | 0.4.0 | A killed relay, seed 61, **void** | A silent relay, seed 62, valid |
|---|---|---|---|
| Calm: seen; saved | 332; 266 | 114; 137 | 664; 135 |
| Seen, small teams alone | | | 86 |
| Cores in the nodes; µs an edit | 14.4; 353 | 14.3; 357 | 14.1; 354 |
| Bytes an edit to devices; on trunks | | 3,635; 2,979 | 3,642; 2,787 |
| Seen in the 10 s after the fault | 2,130 | 2,933 | 2,228 |
| The longest stall then, s | | 5.5 | 6.6 |
| Seen in the next 40 s | 463 | 1,483 | 1,729 |
| Seen in the storm | 440 | 242 | 618 |
| Violations | 4 | 3 | 3 |

The first run is void for two slips of ours. We left 130 s for set-up, and three workers on slow machines needed more. And the two teams of 2,000 devices need more than 16 GB each, so their workers were killed. The second run had 22 workers, with eight cores and 32 GB for those two, and its set-up took 112 s.

## What they show

**A survivor has no room for its neighbour's devices.** Main threads are 55 to 73% busy when calm. All of Washington's devices go to Frankfurt, whose main threads are then 74 to 97% busy, and its tunnels up to 96%. So waits stay long for as long as the relay is down, and not only while devices move.
One node there went from 14,000 socket writes a second to 31,000, and to 40,000 in the move. For six seconds it also sent 10,000 heads and 9,500 witnesses a second, against 275 and 780, and filled its topic cache with 2,300 cold topics a second. Those are the dozen groups of each device that nobody has open.

**The calm profile is flat.** The kernel has 44%, mostly for socket writes and wake-ups, and no function of ours has over 1.2%. An edit costs 7.5 socket writes, of which cursors cause up to 3. So only fewer writes, packets and wake-ups can bring 354 µs near the 190 that 75 cores would need.

**Newly founded large groups never come to rest in a run.** Their members take turns to [fill the tree](blank-trees.md), and we infer that this is why epochs are 1,100 to 1,500 of the bytes that an edit sends to devices.
The bursting team reached epoch 92, and its worker used five to seven of its eight cores throughout, and still over three after the drain. Its readers run at the lowest priority, and the first of them ended 13 epochs behind. All three violations of the valid run are of such readers, and that team's calm p99 of 10 s is what lifts the run's to 664 ms.
That points to the load machine, and does not prove the product right.

**The first run's violations are not traced.** Three devices of small teams had been catching up since second 15, in a run in which 830 teams joined late.

**Wrong guess.** Four workers' last lines of progress showed few groups, and we looked for a stall in set-up. They had simply finished before their next line.

## The readers that never caught up

We could not make that show in the simulator. A team of 150 was founded at once, with typing and a rotation every 1.5 s. Ten readers returned after a minute, and the slowest ran for 20 ms in every 3.6 s. All were synced within 7.3 s, and ended with every key of the board.
So epochs that come faster than a reader's turns do not keep it from syncing. The simulator charges devices no processor time, so a reader that gets less than its epochs cost remains the likely cause. Teams of 2,000 were not run again.
