# The whole peak on 0.6

## The question

Does a million devices' workday keep every promise through a burst, a killed relay, a storm and a silent relay, and what does it cost?
[A tenth](a-tenth-of-the-peak-on-0.6.md) had four nodes a relay. The whole has 32, so each gateway talks to eight times as many owners, and a failover moves 200,000 devices at once. No smaller run shows what that does to batching and to the tail.

One machine of 32 cores carries a thirty-second of the load. The smallest layout that we expect to give a valid run has 160 four-core machines for nodes, which were half busy in the tenth and must take a neighbour's devices, and 186 for devices.

## Changes to the lab

- **The six groups of 2,000 no longer fill their trees** (`rotates_unasked = false`). In the tenth that made an epoch every five seconds, at about 15 ms for each of 2,000 devices on one machine, which never caught up. Real members have a processor each.
  The trees now stay blank, so each asked change is as large as it can be. The checks are unchanged, and groups of 300 still fill theirs. A run will therefore say nothing about the first minutes of a new group of 2,000.
  The same setting stops those six groups' checkpoints. A model tester that did not write the change found it **not as strict**. It lightens a load that failed, and also drops the filling that follows removals, which an old group does too. So a clean run would not clear the tenth's failure.
- **206 workers in place of 163.** The tenth's shared workers used 2.1 to 2.8 of their four cores. With 163 each would have had 37% more.
- **A silent relay follows the storm**, so one run has both faults.

## 32 nodes a relay on one machine

One short run at 27bc11e5 with these changes checked the layout, on a loaded machine. It had only the small and medium teams, at `--scale 0.002 --nodes 32 --time-scale 0.02`, with no delay between relays and a drain of 10 s. [Its report](the-whole-peak-on-0.6/local.json) is beside this file.

The 2,020 devices were set up in 21 s, and a nearly idle node took about 50 MiB. **The run was not clean:** it had six violations of `progress`, and none of any other promise.

- Two nodes could not listen, because their ports were taken. So two relays each lacked a node throughout, on top of the planned faults.
- Four devices were still catching up at the end, one since second 4, before the kill, and three since second 10. We did not trace them. The missing nodes and the short drain may explain them, but the tenth showed the same symptom.

## Next

Repeat that run on free ports, since it takes a minute and may reproduce the endless catch-up. The whole has 500 times as many devices, so it is unlikely to be clean until that is understood.
We estimate that it then needs 1,408 cores for about 23 minutes, or 540 core-hours.
