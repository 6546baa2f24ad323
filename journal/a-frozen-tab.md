# A frozen tab

## Problem

One tab's worker runs the device, under a Web Lock. A browser may freeze that tab, which keeps the lock, so the others said "connected" and stayed `saving`.

## Design

| Option | Verdict |
|---|---|
| A shared worker | Would be the plain answer, but the package would still need today's design wherever there is none. Not built. |
| Give up the lock in the `freeze` event | Only Chromium has the event, and a tab can be suspended without it. Not built. |
| **Probe the host, steal the lock, and fence the old host out** | Chosen. |

Waiting tabs probe once a second and steal the lock after three silences. They count probes and not time, so a tab that was frozen itself blames nobody.
Both the host's page and its worker answer, because either may be busy for seconds.

Stealing is safe only if the old host can do no harm when it thaws. Each host has a term, tabs ignore lower terms, and a new host adds a row that makes every
later transaction of the old one fail. The row is tested by adding it, not by reading it: a transaction that waited for an answer could be frozen half done, and block the new host.

## The wrong guess

The first version answered a probe in its message handler, and no tab ever took over. Chromium goes on delivering broadcasts to a frozen tab, and only stops
its timers, sockets and storage. The answer now comes from a timer. In the test the second tab has saved 3 to 4.5 s after the freeze.
