# An eighth of the peak, with bridges and the ladder

## The question

A standby now bridges its session's stalls, and a slow node gives up cursors and signatures before devices. Both were built against stalls and slow shares that we made up on one machine.
On rented machines, whose hosts withhold processors when they like, do they shorten the slowest 1%, or add to the load? And how much of that tail do the machines themselves set?

One machine carries one cell, and never showed the alarms and moves of [the last eighth](an-eighth-of-the-peak-on-0.8.md). An eighth is the smallest size with several cells at full load.
Machines differ more than builds, so the build from before the redesigns plays on the same ones, in turn.
