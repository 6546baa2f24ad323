# The lab checks each group where it runs

**Problem.** The peak makes 2 million deliveries a second for five minutes: 600 million facts, on about a hundred
machines whose clocks differ by tens of milliseconds. The target is 30 ms of excess at p99.

**Options.**

| Option | Why not, or why |
|---|---|
| Devices run on machines in their own region, and a central checker reads all records | At 16 B a delivery it moves 10 GB, and the clocks' error is as large as the target. |
| The same, with clock offsets estimated | The estimate's error depends on load, which is what the run varies. |
| All devices of a group in one process | One clock, and no promise spans groups, so the verdict is local. Chosen. |

Only the last was built; the others were ruled out by the arithmetic.

**Consequences.**

- Devices share groups, so the unit that is dealt to workers is a *team*: devices and the groups that they share.
  A worker derives its teams from (workload, seed, index, count). A test shows that 1 worker and 7 get the same plan.
- A device's region is no longer where it runs. The worker adds the device's link, and the distance to a foreign
  relay, inside the stream under TLS. A TCP proxy would have tripled sockets (20,000 a process) and doubled writes.
- A group cannot outgrow one process, so workers are multi-threaded. Each device has a lock of its own; one for
  each group would have been taken 4 million times a second on the big board.
- Faults and cuts are a function of the timeline, so every process knows the best path at each moment without
  being told. The same table drives the links, the excess figures and the checker's rules about majorities.
- Light devices keep ranges of sequence numbers, not events, so checking every delivery costs a few bytes for each
  pair of author and viewer.

**A hole in the first checker.** "Every member got every saved edit" holds even if all relays lose the edit
afterwards, since viewers got it live. So at the end a newcomer joins a share of the groups, through another
region's relay, and must read everything and reach the same board.

**Given up.** Devices share no groups across teams, and a team's load cannot be split over machines.
