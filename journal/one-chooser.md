# One chooser, and a standby

This replaces the mechanisms of [leaving a relay](leaving-a-relay.md) and [a second opinion](a-second-opinion.md).

## The problem

The link had six goals, rounds of dials, strain levels and probation, with 34 named durations. A gateway had its own ranks and probation.
Editors still stalled 3 to 4 s at the peak. Devices without a preference also settled on other continents, because a relay's distance was the time of its last handshake, outage included.

## The chooser

One function ranks relays by condition, preference and round trip, and asks for a clear gain. Three things made the rest fall away.

| Idea | What it removed |
|---|---|
| A dial that fails pauses that relay | Rounds, their plans, and a timer for each goal |
| A candidate is judged by the same function as the session | Six rules for when to take one |
| Round trips come from pongs, and the relay's own round trips bound the others | Timing handshakes. A device beside its relay never dials to measure. |

| | Before | After |
|---|---|---|
| Named durations in `link/` | 34 | 14, and two penalties |
| Lines in `link/` | 1,347 | 1,261 with the chooser alone, 1,492 with the standby |
| Named durations in the gateway's choice of owner | 5 | 3, and a penalty |

The shared function adds 129 lines with its tests. So there are fewer ideas and timers, but no fewer lines.
Callers still count their own tries, since they know what a try is. Two of them still ask whether the relay has strikes.

## Two ways to fail over sooner

*First flight:* the outbox leaves with the greeting and the subscriptions, if a relay with a majority was heard in the last 2 s.
*Standby:* a device in use keeps an admitted, idle connection to the next nearest relay. That relay warns it after 0.4 s without a heartbeat from its own.
[variants.patch](one-chooser/variants.patch) switches either off.

In the simulator, the worst of five regions, in ms. Its handshake takes one round trip where a real one takes three, which flatters the first two rows.

| | Killed: editor | Killed: viewer | Silent: editor | Silent: viewer |
|---|---|---|---|---|
| Neither | 619 | 407 | 1,698 | 2,296 |
| First flight | 490 | 407 | 1,572 | 2,296 |
| Standby | 652 | 234 | 1,348 | 1,029 |
| Both | 649 | 234 | 1,346 | 1,029 |

The standby's worst editor is in Tokyo, whose standby is in Sydney and far from a second signer. In the other four regions the first flight takes about 100 ms off it too.

With real nodes on one busy machine, [this workload](one-chooser/silent-then-killed.toml) at 0.08 of its size, side by side:

| | Longest stall: silent | Killed | CPU µs an edit, calm | MiB, calm |
|---|---|---|---|---|
| First flight | 4,262 | 1,083 | 1,184, 1,223 | 611, 594 |
| Both | 1,428 | 690 | 1,186, 1,241 | 628, 605 |

At full size, on five relay machines of four cores and 16 for the load, one run each. **The targets of 1 s and 1.5 s are missed.**
The two runs were an hour apart on different machines, so small differences mean nothing. A stall counts from the phase before, if it began there.

| ms | 83570da | Both, just before a447e56 |
|---|---|---|
| Silent: longest stall; seen p99 | 4,070; 3,129 | 4,154; 1,557 |
| Killed: longest stall; seen p99 | 3,975; 2,310 | 3,240; 2,523 |
| 4 to 10 s after the kill: seen p99 | 410 | 342, or 336 over the path through the nearest survivor |
| Calm: seen p99; CPU µs an edit | 32; 258 | 28; 250 |

Frankfurt's main thread is 55% busy when calm, and 97 to 99% from the failure on. It takes 5,000 devices with no handshake, but each still subscribes, asks for witnesses and fetches, and then it has two regions' work.
So the survivor's one thread now limits the failover, and what the standby saves is lost in that queue. I did not trace the single longest stall, which is 4 s in every run of either version,
and at small scale only without a standby. The variants were not compared at full size.

**Both were kept,** so there is no losing patch. The first flight costs nothing and saves one round trip. Only the standby helps a viewer, who owes no request and
could otherwise notice silence within the target only by pinging twice a second. It costs sockets: every device in `peak-slice` is in use, and Washington, which is next nearest to two
regions, held 16,600 in place of 6,200. A nearly full node therefore closes standbys first. Sending the greeting before the WebSocket's answer was not built, since browsers cannot, and a standby has no handshake left to shorten.

## What went wrong

| What I did | What happened | Now |
|---|---|---|
| Left a silent relay for the first that answered, and let a gateway take a stand-in whenever its owner lagged | **A collapse** on 21 machines. Frankfurt was 85% busy before Washington was killed. Devices and gateways fled from one relay to the next until all four were full, and 5,742 checks failed, with edits still unsaved 10 s after the load. 83570da recovered there in 4 s. | Silence alone moves a device only to a relay that says it is ready. A relay warns only while all else is sound. A gateway does not leave its own process's owner for slowness. Relays' scheduling changed at the same time, so I cannot say what each is worth. |
| Let a review replace a relay's round trip by the next sample | Only 900 of 6,200 devices came home, since they had timed it in the storm of its return. | The least is kept until the network changes. |
| Fixed the bounds by the first pong | Two thirds of Washington's standbys were in São Paulo. The likely cause is that the first pong came during set-up, with the trunks queued. | Every pong tightens them. |
| Used the triangle inequality both ways | A test with five relays side by side never found the near one. | A far relay in use says nothing about those beside it. |
| Took up a standby that had not answered | Devices cut off with one relay waited 7 to 11 s at a standby on the other side. | With a session, a candidate counts only after a pong. |
| Let resends use only half of the bucket | After ten quick restarts a writer stalled 16.5 s in the audit. By reading, its resend waited for half a bucket. | Resends may use all of it, and it fills twice as fast. The audit has not been run on this. |
| Sent the outbox first after any session | A writer that left an isolated relay sent its edit ahead of the records that it builds on, and a viewer rebuilt its board. | Only after a relay with a majority. |

I had expected that dropping strain and its patience would show in the scripts. It did not: all but five passed at once. Only separate machines near their limit showed what that patience had been for.

## Still open

- In `storm`, a few percent of a returning relay's devices stay at their refuge for at least 20 s. The cause is not known.
- In the audit, editors stalled 4.1 s when a relay was wiped 3 s after three others had resumed, and devices cut off with one relay saw nothing for 3.3 s.

## Names

The SDK races a name's addresses 250 ms apart, and a node tries the next at each redial. In a network namespace with names of IPv4 only, IPv6 only, both, and a silent IPv6 before a working IPv4,
a device was set up through the last in 334 ms, and the trunk between two such nodes came up in 0.5 s. An address that accepts TCP and then says nothing is not passed over.

## A removal that was never heard of

Seed 1030226 of 43694cd left a removed device at a relay that ignored removals. Its board was closed, and only open boards asked for witnesses. A device now asks about one closed board at each idle check.
Asking about all of them would cost ten times as many signatures at the peak.
