# A second opinion before failing over

This follows [when a device leaves its relay](leaving-a-relay.md), whose price turned out too high.

## Problem

One fault at a time, editors were back within 3 s. In `faults`, which plays one after another, they waited up to 16 s.
A log of every dial, ping and pong of the devices with the longest stalls showed why. Each honest failover counted as
strain, and as a reason to settle in, so the next silent relay got four to eight times the patience. The same factor stretched a
round of witnesses to 20 s, past the end of the run: that was the catch-up that "never ended".

Patience cannot simply go. Without it a slow moment starts a stampede that feeds itself.

## Options

| | |
|---|---|
| Cap the patience at two | Not built. It is the setting that collapsed on real machines, and two still breaks 3 s for a distant device. |
| Keep a standby connection | Not built. It doubles the sockets of a million devices for an event that is rare. |
| Heartbeats from the relay in place of pings | Not built. It saves one read in each silence, and does not tell load from failure either. |
| **Ask another relay** | Chosen. Relays ping each other five times a second, so they know within 1.4 s. |

A device that hears nothing dials one other relay without any patience, and only listens. If that relay says that it misses the
silent one too, the device greets it and moves. If not, the old patience runs its course. A false alarm costs one TLS handshake and no
signature check, and switches early doubt off for 10 to 20 s. A lying relay can at most invite a device whose own relay is silent.

The first version greeted the second relay at once, and took the answer from its pong. A simulated federation that answers 2.5 s late then
drew six greetings where four are allowed, so the word now comes with the challenge.

## What else the logs showed

| Stall | Cause | Fix |
|---|---|---|
| Tokyo's devices went to Washington, not Sydney | A device with a preferred relay never dials the others, so it knew no distances and went by seat. | Pongs carry the relay's own round trips. |
| 3.5 s | A relay that had failed once was tried last for 15 s, although it was back. | The order follows what the present relay hears. |
| 3.6 s in `cut_trunks` | A relay that is losing its peers first blames only the nearest ones, so those were dialled last. A second answer was then mistaken for the way home. | Its word is dropped once it has no majority. |
| 15 to 35 s after a cut healed | The origin gives a batch up after 5 s, and the device's resends had backed off. | Better reach resends at once. Gateways push changes of reach to active devices. |
| Devices left two working relays for one that had just started | It assumes a majority, and lacks the last seconds. | They wait for their own to regain it. |
| 9 s after all five rebooted | Two backoffs: the device's, and the kernel's for unanswered SYNs. | A dial that is turned down backs off to 1 s while editing. A fresh SYN goes every 2 s. |
| On real machines, 6% of devices stayed a continent away for over a minute | Slowness was punished like lying, and strain forbade going home. | Slowness costs a relay 3 s, then 12, then 48, and is forgiven if the next relay is as slow. |

## Results

The longest stall, in seconds, in single runs of the last phases of `faults`. No run at full size was valid: all 2,400 devices check
signatures in a few processes, which fell up to 0.3 s behind whenever relays returned.

| | `no_majority` | `all_restart` | `mixed` |
|---|---|---|---|
| 0.4 scale, before | 3.2 | 1.7 | 9.6 |
| 0.4 scale, with the second opinion | 1.5 | 2.8 | 2.8 |
| Full size, coming home within a second | 5.4, 6.9 | 5.1, 5.1 | 4.6, 12.6 |
| Full size, once home has caught up | 11.0, 7.3 | 2.3, 3.6 | 3.4, over 29 |
| And with resends at most 8 s apart | 9.7 | 4.9 | 6.5 |

Coming home at once was a mistake: the relay had yet to fetch what it missed. It now calls itself busy until it has, for at most 6 s.
The stall of over 29 s was a resend timer that strain and doubling had taken to 32 s. While pongs are quick it now stops at 8 s.

## What is left

At full size some editors still wait 5 to 10 s after several relays return. Some had left for a relay that had just started. Others resent to a
relay that had been cut off, and got no receipts twice. Why not has not been found.

Failing over takes five round trips: TCP, TLS, WebSocket, subscribing and then submitting, since a device must learn the newest epoch
before it seals. With three relays lost at once the survivors are far away and are found last. Of 320 random faults in the simulator,
four such cases took 3.0 to 3.2 s. Two more, of 3.4 and 5.4 s, showed a stale timer that has since been mended.
