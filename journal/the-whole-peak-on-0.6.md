# The whole peak on 0.6

## The question

Does a million devices' workday keep every promise through a burst, a killed relay, a storm and a silent relay, and what does it cost?
[A tenth](a-tenth-of-the-peak-on-0.6.md) had four nodes a relay. The whole has 32, so each gateway talks to eight times as many owners, and a failover moves 200,000 devices at once. No smaller run shows what that does to batching and to the tail.

One machine of 32 cores carries a thirty-second of the load. The smallest layout that we expect to give a valid run has 160 four-core machines for nodes, which were half busy in the tenth and must take a neighbour's devices, and 186 for devices.

## Changes to the lab

- **The six groups of 2,000 no longer fill their trees** (`rotates_unasked = false`). In the tenth that made an epoch every five seconds, at about 15 ms for each of 2,000 devices on one machine, which never caught up. Real members have a processor each.
  The trees now stay blank, so each asked change is as large as it can be. The checks are unchanged, and groups of 300 still fill theirs. The run therefore says nothing about the first minutes of a new group of 2,000.
- **206 workers in place of 163.** The tenth's shared workers used 2.1 to 2.8 of their four cores. With 163 each would have had 37% more.
- **A silent relay follows the storm**, so one run has both faults.
