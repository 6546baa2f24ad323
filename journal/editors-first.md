# Editors first

## The problem

After an outage a node has far more callers than time, and [editors waited like everyone else](bugs/editors-are-locked-out-after-an-outage.md). The door decides before TLS, so it knew nothing about a caller.

## The options

| Option | Outcome |
|---|---|
| **A name in ALPN, which the door looks for in the first bytes** | Kept. It costs no round trip, and older nodes ignore it. A page cannot send it. |
| One budget for all, by the strain of live work | The tester's trial cut stopped edits from 7% to 3.4%. Browsers now get about this. |
| A mark in the URL, which browsers can send | Not built. It is read only after the handshake, which is the cost that the door is there to spare. |
| Editors ignore the time that a node names | Not built. It adds knocks just when they hurt. |

## What each change gained

Five nodes shared one quiet processor beneath 5,150 devices, and were all killed for 3 s. The edits are those of the 13 s from the kill. The lab had two quiet processors and a share of busy ones.
Release 0.8 was built with link-time optimisation, and the others without.

| | Median save | Slowest 1% | Share of all waiting without a session | Held on the device |
|---|---|---|---|---|
| Release 0.8 | 4.2 s | 18.2 s | 59% | 27% |
| A budget for each need, and mail that rests | 4.4 and 5.7 s | 16.8 and 18.8 s | 25% | 57 and 60% |
| Also a line for editors at the owner | 3.0 s | 13.5 s | 46% | 29% |
| **Also viewers' budget by the viewers' line** | **3.1 and 3.0 s** | **10.0 and 10.1 s** | 41% | 32% |

We had expected the door to be enough. It only moved the queue inside, where an editor stood in the viewers' line twice.

## What stands in the way of 5 s

The slowest 1% spent 5.6 s without a session, 5.7 s held on the device and 4.9 s at relays, on average. The outage is 3 s of that.
A node that has just started has no strain, so it lets in a crowd before its door closes. Before the last two changes, handshakes and greetings took a third of the nodes' time in the next seconds.
A device that begins to edit after it has subscribed keeps its place among the viewers.

## Three relays down

The tester's case needs ten quiet processors, and we had three. On one, no edit waited for the outage's end in either release, so **these runs show no gain**.

| Devices | | Slowest 1% | Witnesses | Handshakes | Dials for a majority that reached a node |
|---|---|---|---|---|---|
| 5,150 | Release 0.8 | 1.4 s | 60,000 | 13,200 | 11,500 |
| 5,150 | The door and mail | 3.8 s | 30,100 | 11,700 | 9,900 |
| 8,120 | Release 0.8 | 5.0 s | 48,500 | 14,200 | 13,500 |
| 8,120 | All changes | 7.5 s | 34,600 | 11,100 | 10,200 |

The new code was slower in both pairs. Its build is slower too, by a half or more at p99 in the calm before the fault, so we do not know whether the changes are to blame. That needs like builds.

Dials for a majority are still most of the handshakes. They have the last budget, but that follows the strain of the last 3 s, and they come in the first.
We did not forbid dialling a relay that the own one hears. That relay may hear three others, and a device that stayed would miss a removal. A liar could also hold a device by saying so.
