# A tenth of the peak's working day

`full/workday.toml` had never run on separate machines. The budget allowed a tenth: 106,000 devices, 152,000 groups and 41,000 edits a second.

## The rehearsal collapsed

At bd43f6f we put three nodes on one eight-core machine for each relay, since processors had room for that. We had not counted the machines' network tunnel, which is one thread.
It reached its one core at three quarters of the load, and round trips to all five relays rose above 1.2 s.

Devices then moved 137,000 times and dialled 5.9 million times in 75 s. Those connected fell from 106,000 to 43,000, and saved edits to 3 a second. It did not recover in a drain of 60 s with no edits.
A device without a session dialled once a second for ever, so handshakes alone kept a full network full. The load machines also ran out of descriptors, which voided the run.
No smaller workload had shown this, since none filled a relay's network. [Dials now back off](crowds-and-queues.md). That fix was shown in the simulator, and this layout was not run again.

## The run

At fbbb5a8 each node had a machine, and so a tunnel, of its own. [Performance](../docs/performance.md#the-peak) has the figures. An edit cost 353 µs, against about 300 on one node a relay:
a message between a gateway and an owner is now a network hop, and 20 nodes pay the fixed cost of a node. Main threads were 55 to 79% busy, tunnels took 12.6 cores, and the hosts stole 2.2.

## The violations

| Run | What the lab found |
|---|---|
| The tenth, seed 34 | Three devices each lacked two to four saved edits at the end. One had been catching up since the storm began. Single stalls lasted up to 92 s. |
| `workday`, seed 32, at fbbb5a8 and at 0b1a214 | In `small/101`, device 4 lacked two saved edits of device 3, from number 59, saved at 51.58 s. |

The second is the same device and the same edits at two commits, so it follows from the seed's schedule. We played that team alone on loopback (`work --index 102 --count 1000 --history`).
There it passed, but the history shows the schedule: device 4 closes the board at 51.39 s and opens it again at 67.5 s. The two edits are made 50 and 150 ms after the close.

The likely cause is in the lab. A board that is closed while an own edit is held back stays open backstage, where it merges and stores edits and by design emits no `Merged` event.
The lab counts only those events, and opening a stored board emits none. With the regions' delays an edit is held back for longer than on loopback. It would also explain a "stall" of about 16 s, which is how long the board was closed.
This is from reading and one schedule, and is not proved. With 25 or 90 ms on the devices' links and none between relays, the team still passed. The next step is for the lab to count what a board holds when it is opened. The device that was still catching up is not explained.
