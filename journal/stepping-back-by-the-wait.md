# Stepping back by the wait

**A node now judges itself by the wait that devices meet. It sends some of them elsewhere if its peers are far prompter, and rations handshakes whatever its peers do.**
That replaces the share of a processor, by which 0.7 stepped back.

## The problem

At the whole peak, eleven of 160 machines were slow, and set the slowest 1% at 12 s although four sound relays held every board. A storm then took two cells down at all five relays.
Two scripts show both on one machine, with 15 nodes that cgroups hold to 5 to 12% of a processor.

- **The tail.** Two nodes of different cells lose half their share. Their `wait` left out the socket, the lobby and the waiting room, and `schedstat` does not show stolen time, so they kept their viewers.
- **The collapse.** Three nodes of a cell get a third of their share for 35 s. Heartbeats waited in the socket, peers flapped, each flap sent devices dialling, and handshakes took 40% of the two healthy nodes.

## The rules

| Rule | Where | It replaces |
|---|---|---|
| Strain is the mean over time of a packet's age plus a turn's length, and the lesser of two ticks. From 50 ms on, an eighth of the wait in the lobby and the waiting room counts too. | `pressure.rs` | The share of a processor |
| A node with twice the strain of two ready relays, over 3 s, sends a growing share of its devices away. | | `share.rs`, and a ratio of 2.5 between shares |
| It is starved only if that was not enough. | | The same |
| Handshakes have a rate that halves with each 25 ms of strain, down to a fiftieth of the sessions. | `door.rs` | One in four, if starved |
| After 60 ms of a turn only heartbeats are handled, and the socket is still emptied. | `Node::put_off_peer_frame` | Leaving the rest in the socket |
| A peer's known lateness is added to the silence that it is allowed, also for briefings. | `Peer::patience` | |
| Origins space their batches by the two promptest peers. | `Peers::shared_wait` | The two slowest |

## The first version was worse than 0.7 at scale

At an eighth of the peak, the first version that was merged had a seen p99 of 975 ms in the calm against 109, and 9.2 s at a kill against 0.5. Other changes were in that run too, and it was void.
All 20 nodes called themselves slow, 3 to 35 times each. We took back four things on the evidence of their logs, all at once, so none has a figure of its own.

| The first version | What showed | Now |
|---|---|---|
| The new figure also spaced batches, stopped forwards, and made gateways change owner. | Fits of 100 to 400 ms were common. One of 150 ms puts batches 376 ms apart, and takes seconds to ease. 62% of the calm tail waited at the author's node. | Those go by the least wait of a tick's turns, as in 0.7. |
| Strains of the moment were compared. | See the table of what lost. | They are averaged over 3 s. |
| Requests that waited sent devices away by themselves. | About half of a sample of the warnings had a live wait under 45 ms. Each move adds requests elsewhere. | They count from a live wait of 50 ms. |
| The door halved with each 12.5 ms, down to 4 a second. | Inferred: a node has about 90 new connections a second in the calm, and one fit or a wait of 0.6 s in the lobby allowed fewer. | 25 ms, and 260 a second at 13,000 sessions. The collapse had 1,567. |

That cost some of the gain on one machine. These are single runs of seed 1 after the four changes, at a load average of 50 to 100.

| Script | Result | Verdict |
|---|---|---|
| The tail | A seen excess p99 of 0.97 s against 0.08 in the calm, a longest stall of 3.4 s, and a catch-up p99 of 4.4 s. The slow nodes said so for only 60 to 70% of the time, so devices came back. | **Fails** the limits of 3 s |
| The collapse | 40 to 60 s after the fault a node took 16 records and 8 connections a second, with four peers up. The seen excess p99 was 22.2 s. | Passes |

The next things to try are a lower bound than 100 ms, now that it is an average, and ending the slow state by that average too.

**Unless they say otherwise, the figures below are of that first version.**

## On the real programs

Each row is one run of seed 1, on a machine with a load average of 120 to 240. Its processors were slower than when the scripts were made, so trust the verdicts and the counts more than the times.
*Devices too* adds the device's side of the same work, which heeds `Elsewhere` and keeps its standby in one cell.

| The tail, from 10 s after the slowing | Seen excess p99, p99.9 | Longest stall | Catch-up p99 | Edits over 1 s | Verdict |
|---|---|---|---|---|---|
| 0.7.0 | 1.2, 3.3 s | 4.6 s | 4.6 s | 1,034 | None, since the calm phase was late too |
| The first version, with devices that ignore `Elsewhere` | 1.3, 3.3 s | 4.9 s | 4.8 s | 885 | Fails |
| Peers' strain compared with its own, and devices too | 0.44, 0.65 s | 1.2 s | 2.0 s | 2 | Passes |

| The collapse: a node that was never starved, 40 to 60 s later, each second | Peers up | Packets dropped | Handshakes | `reachable` | `epoch` | Records taken | Verdict |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 2.3 | 84 | 34 | 81 | 141 | 4 | Fails |
| The first version | 4.0 | 6 | 4 | 0 | 34 | 20 | Passes |
| With devices too | 4.0 | 0 | 5 | 0 | 40 | 21 | Passes |

**That cell was not prompt again.** Its seen excess p99 was 16 to 19 s, against never. It had waits of 150 to 400 ms before the fault too, so 5% of that day's processor did not carry it.
Its profile was flat. Each second a node sent 94 questions for witnesses and as many answers, 125 cursors and 115 pulses, beside 13 records, and devices began 140 to 190 sessions across the federation.

## In the simulator

`slow_machines.rs` has one cell, 90 devices and 50 edits a second. A starved node now has a socket's queue, and pays for handshakes. The socket never overflows.
Figures are the p99 of the time until an edit is seen, in ms, in single runs. [A patch](stepping-back-by-the-wait/switches.patch) turns off the door or the stepping back.

| Three nodes at a fifth for 35 s, and every connection breaks; seeds 1 and 2 | The fault's last 20 s | 0 to 10 s after | 10 to 20 | 20 to 30 | 30 to 40 |
|---|---|---|---|---|---|
| No door, and nobody steps back | 3,340; 4,600 | 6,720; 8,920 | 9,160; 9,320 | 4,980; 8,960 | 2,060; 3,060 |
| **All rules** | 1,040; 1,200 | 5,480; 5,260 | 2,400; 1,100 | 760; 500 | 420; 440 |

These rows are of seed 1, from before the socket was emptied in every turn.

| | The fault's last 20 s | 0 to 10 s after | 10 to 20 | 20 to 30 | Questions of briefings |
|---|---|---|---|---|---|
| All rules then | 2,840 | 4,920 | 7,120 | 1,160 | 0 |
| Without the door | 4,500 | 9,220 | 5,220 | 1,080 | 24 |
| Without stepping back | 2,180 | 5,040 | 6,200 | 7,040 | 0 |
| Without heartbeats that overtake | 13,240 | 3,980 | 2,800 | 940 | 83 |
| Without all three | 5,180 | 9,060 | 8,280 | 8,260 | 32 |

With one node at a fifth or a tenth, p99 is 120 to 160 from 2 s on, against 40 in the calm and a detour of 91. At a fifth, devices left about as soon without `Elsewhere`, but boards took up to 2.3 s to open in place of 0.24.
**Stepping back has a cost where the rest have little room.** With three nodes at a third and no storm, p99 was 240 and 420 at 30 to 40 s after the fault, against 80 without the door and stepping back. Devices had yet to come home.

## What lost, and wrong guesses

| Option | Why not |
|---|---|
| Step back only while peers wait under 50 ms | The scripts' healthy nodes wait 30 to 60 ms, so the condition flickered, and a slow node said so for only half of the time. |
| Send devices away from 50 ms, in place of 100 | With one node at a third it gave a p99 of 120 against 160. With three slow nodes, devices were still being passed round 30 s after the fault, at a median of 160 against 60. |
| Stop reading the socket after 80 ms, as before | We thought that keeping frames unhandled was cheap enough. But reading had only a fifth of a long turn, and packets still waited 12 s. A turn now reads all that came before it. |
| Count an overdue turn as strain at the door | A model tester paused an idle node for 0.5 s. Its listener woke before its main thread, and told 291 of 300 callers to stay away, most for 6 to 10 s. |
| Spend the budget at the accept | That tester showed that a balancer's health checks, and callers that are no listed ingress, then spend it too. It is spent at the first byte. |
| A first step as large as the wait | The same tester's two pauses in a row sent 56% of the devices away. The first step is now a sixteenth. |
| Compare the strains of the moment | That tester ran five equal nodes on a noisy machine. Each called itself slow 15 to 22 times in two minutes, 60% of the devices were away against 20% on 0.7, and a calm p99 was 2.3 times as long. Both sides are now averaged over 3 s, which delays the first step by 1.4 s. |
| [Send devices away only from a starved node](stepping-back-by-the-wait/only-if-starved.patch) | A crossover on rented machines showed no clear gain, for a form in which only dropped batches starve a node. In the simulator that form stalled editors for 4 s in place of under 3 while relays restarted beside three starved ones. The patch also starves a node from a strain of 150 ms, which mends that. It is shorter code, and was not run on real programs. With it, `such_a_machine_says_that_it_is_slow` no longer fails as expected. |
| Send whole boards away | Not built. A session that waits for its subscription is in no board's audience yet, and it suffers most. |
| Keep briefings across any flap | Not built. A node that was really silent may have missed a removal that its peers released without it. It now asks again only after more than 1.2 s plus the peer's lateness. Peers wait twice that 1.2 s, plus theirs. |
| A socket for heartbeats | Not built. It needs a second port at every operator. |

## What it does not do

- A node that is only a gateway has no peers to compare itself with, and sends nobody away. It rations handshakes, and says that it is busy.
- A device that is turned away can reach the same owner through its relay's other gateways. The waiting room then holds its requests, with no bound on their wait.
- The door cannot tell a device that has no session from one that wants a standby, since it acts before TLS.
- Questions for witnesses are most of an overloaded cell's messages, and nothing sheds them.
- A slow disk sends nobody away. It only shows in the status and its alert.
