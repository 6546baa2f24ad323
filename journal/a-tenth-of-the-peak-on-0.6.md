# A tenth of the peak on 0.6

## The question

One machine of 32 cores carries a thirty-second of `full/workday.toml`, on one node a relay. That leaves three things open.

1. Is a tenth clean? Release 0.4.0's was not, and one device there never finished catching up. Sending once, forwarding and standbys have since replaced much of that path.
2. What do standbys and forwarding cost where gateways and owners are different machines? Relays' CPU rose by 45% on one machine, and nothing was profiled.
3. Which step of the whole peak's set-up or faults fails first?

A tenth needs about 15 cores for nodes and more for devices. The smallest layout that gives each node the peak's share and its own network has 20 machines for nodes and 20 for devices, each with four cores.
