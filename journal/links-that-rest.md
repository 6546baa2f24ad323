# Links that rest

A device watches all its groups, so every gateway soon has a link to every owner of its relay. Each link sent five frames a second each way, and never ended.

Ending the links that no session uses is not enough, since one idle device keeps a dozen alive. So a link with no open board and no recent request rests, and a gateway checks one resting link at each tick. Links with open boards keep their pace, so editors fail over as quickly as before. The price is that a dead owner of closed boards is noticed up to a tick later for each resting link.

The first version woke a link at any request. But devices check their closed boards all the time, and each check then cost 5 to 10 s of keep-alives. In the simulator, one device with 60 groups took 484 frames in 20 s with three owners, and 1,619 with 24. Routine checks now leave a link at rest, and a test holds 24 owners to within a quarter of three.

## What still grows

- QUIC pings each open trunk once a second, and the driver looks at each in every turn.
- A gateway sends pulses to each node at which its devices stand by.
- A node has a heartbeat for each peer, of which it has more than four only where relays' maps differ.

## Real processes

With four nodes a relay and no device connected, a node had 7 trunks and sent 62 packets a second. With 64 a relay, the cluster became ready in 147 s on a machine that already had a load of 230, and we stopped it before it could be measured.
