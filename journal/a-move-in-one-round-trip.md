# A move in one round trip

## The problem

Calm edits are seen about 24 ms later than the links allow, at the 99th percentile. In the 4 s after a relay was killed that was 266 to 461 ms, and after a pause 872 to 975.
[Two](failing-over-at-the-peak.md) [rounds](crowds-and-queues.md) of tuning had left the steps of a failover as they were. This is one editor in Washington, traced in the simulator, whose relay pauses. Frankfurt is 100 ms away and back.

| ms after the pause | What happened |
|---|---|
| 500 | Frankfurt had missed two heartbeats, and warned its standbys. It did so once, and not at all if any peer was busy at that tick. |
| 550 | The device pinged both relays. |
| 651 | Frankfurt's pong came, and the device subscribed there. |
| 753 | The heads came, and the device asked for the gap and for witnesses. |
| 855 | The gap came. |

A device whose board had been quiet had no standby, and so had to notice by its own pings, which are up to 45 s apart.

## What changed

1. **Warnings.** Every device with an open board has a standby, which names the device's gateway. The node there has that gateway send a pulse every 33 ms, and warns after five looks in vain.
   The device moves at once. It pings the former session, and goes back if that answers.
2. **One request.** A subscription carries the cursor and the question to witnesses. A board that was synced stays so while it syncs again, and the witnesses' answers share other writes.
3. **Restarts by shard.** A gateway remembers the span of shards that a session has used at each owner, and voids only that.

In the simulator, with six seeds, for a viewer in Washington of an edit that is made in Frankfurt as the fault begins. The links alone take 55 ms.

| ms until it is seen | Kill | Pause |
|---|---|---|
| With step 1 | 208 to 209 | 417 to 477 |
| With steps 1 and 2, as the script demands | Under 150 | Under 450 |

## Options

| Question | Option | Verdict |
|---|---|---|
| Who is watched? | Every peer, as before | A relay's other nodes are not the device's gateway, and the gateway need not be a peer. So warnings would be both false and missing once a relay has several nodes. |
| | **The gateway that the standby names** | Chosen. With no standby there is no pulse. Devices with no home gateway now take the same place in each relay's list, so a node watches few others. |
| How is silence measured? | By the clock | A watcher that was itself held up would warn before it had read its socket. |
| | **By counting the watcher's own looks** | Chosen. It stretches by itself on a starved machine. |
| What if the watcher is the one that is cut off? | Pulses between all peers | Four times the pulses, to answer a rare question. |
| | **It must have heard a third relay within the last pulse** | Chosen. Under load that always holds. On an idle system it waits for a heartbeat, which is the spread of 60 ms above. |
| What undoes a false alarm? | The chooser, after its usual 3 s | No new code, but a liar could draw its neighbour's viewers and hide edits from them until their next witnesses. |
| | **The former session's prompt pong** | Chosen. A liar that warns 100 times and serves nothing moves the device there and back once, and no edit takes 150 ms. The price is below. |
| A new request, or a field of `Subscribe`? | **A field** | Every rule and check about subscriptions then covers it. The page and the witnesses stay messages of their own, and go through the same queues and checks. |

**The price of going back.** A relay that has lost its peers still answers pings. Its devices go to the standby, hand over what they have, come back, and leave for good when it admits the cut after 1.2 s, as before.

## What I got wrong

- A standby whose own relay had been isolated delivered its warning 20 s late, when the cut healed, and the device went there. A standby now counts only while it says that it hears a majority.
- A standby needs no handshake, so it won every race against a relay that a reader had chosen to visit for a story. It now waits its turn during a visit.
- The first page overtook the epoch that a returning reader lacked, so it showed a removed writer's late edit. The old round trip had ordered them by accident. The request now names the reader's epoch.
- Apps open a board and sync it at once. Both subscriptions then asked for the first page, and each copy drew a further request, so the whole board came twice. Only a test on real processes showed it. A session's first subscription alone asks now.
- I first gave a resumed board a round of three witnesses. That would have weakened what the next `Synced` event promises, so it gets a whole sync.
- For the tenfold overload of devices' lines, I let every handshake that a relay had begun to answer wait twice as long as the last. Abandoned dials are about a quarter of the bytes there. It still took 250 to 311 s with 1,100 to 1,300 dials, so I took it out.

## What it costs

All figures here are the simulator's. No step was timed alone on real processes, where the survivor's processor matters too, and false alarms were not counted there. The lab's report has them as `to_devices.unheard`.

An idle device with an open board has two sockets, and sends two pings in 45 s in place of one. The simulator's scripts take about a fifth more processor time, for the pulses.

## What it deleted

The warning after two missed heartbeats went, as did the pings before a move and the separate requests for the gap and for witnesses. A gateway no longer voids a whole session for one owner. Pings remain for a warner that has been wrong.
