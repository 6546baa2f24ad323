# When the lab measured itself

Four times a bad figure came from the load generator, or the generator hid what it was meant to show.
Figures are from one 32-vCPU machine.

| Symptom | Cause | Change | After |
|---|---|---|---|
| In `burst`, small groups lagged by 22 s and missed the drain | 2,000 devices joining a group held every thread of the process that also ran the small groups | `own_workers`: heavy teams get processes of their own, at a lower priority | Generator lag p99 under 50 ms in every phase |
| `storm` was void: lag p99 950 ms, live p99 3.2 s | The same, with 50,000 returning devices | The same | Lag p99 28 ms, live p99 1.1 s. That remainder was the relay's |
| Set-up of 3,000 groups never ended on starved nodes | 512 groups at once made commits time out, and each takeover cost the relays more signature checks | Set-up widens while steps are quick and narrows when they are slow | 77 s. The collapse was also a real fault in consensus, and was mended there |
| Set-up of 1,000 groups of 12 took 37 to 100 s | One device made every group, on its one thread | Founders take turns | 25 s |

**A wrong guess.** The first `burst` kept all 2,000 members online. Each spends 40 to 100 ms following a commit of
300 changes, which real devices do in parallel and one machine does in several seconds. The workload now keeps a
quarter online. Even so the generator is part of `commit_ms` there, and most of `join_ms` when 2,000 join.

**Still open.** A light delivery costs the generator about 6 µs, so the 4 million a second of `big-board` take 24
cores of one process, and that run is void on 32 cores with the relays beside it.

**Links.** The proxies between relays receive and send whole trains of packets (GRO and GSO) and sleep on a thread
for each node, which wakes within microseconds where a Tokio timer rounds up to a millisecond. Each node has one
stand-in socket, and a packet leaves from its sender's stand-in, so there is no state for each flow. Jitter keeps
order: QUIC takes reordering for loss, and real jitter comes from queues. Devices' links do use Tokio timers. With
the timer that makes an edit, that adds about 3 ms to each excess figure, which is left in rather than subtracted.
