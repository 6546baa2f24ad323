# Serving a storm

## The problem

With 50,000 devices asking a returning relay for backfill, live edits' excess at p99 went from 18 to 245 ms. That run was void,
so the generator was the first suspect. A quarter of the load on one node a relay, with nodes, live devices and the crowd each on
processors of their own, was not void and was as bad: 14 to 151 ms, 1.37 bytes served for each one needed, and some boards
incomplete after 40 s. So it was the relays. Reading the code with the regions' figures beside it gave five causes.

| Cause | How it showed | Now |
|---|---|---|
| Washington's live devices stayed at Frankfurt for 20 to 40 s after their relay was back. | Their *median* excess was 97 ms, one round trip. No scheduling can mend that. | A device dials home when its relay says that home is back, and again at growing waits while home is busy. |
| A turn took every new session that had arrived. | Each costs the main thread about 0.7 ms: subscriptions, three signed witnesses, and a dozen socket writes. | A lobby starts two or so each turn, and answers their pings meanwhile. |
| A queued fetch timed out after 3 s. | It was served twice, and after the second timeout the device left for another relay. | A repeat replaces the queued fetch, and `Crowded` stretches the device's wait. |
| Pages and live records share the ordered link to a gateway, which could hold 40 MiB. | Only with several nodes a relay. | The gateway returns credit as it passes pages on. About 1 MiB is on the way. |
| Repair was quadratic. | The relay took 20 s over 25 s of edits. | See [repair](repair-feed.md#making-it-fast). |

Disk reads on the main thread were a wrong guess: no storage function was above 1% of its time. Handshakes and greetings
already had threads of their own. Sampling where the main thread slept did find one stall: it waited in `expand_files` while
the kernel doubled the table of descriptors. The node now grows that at its start. What is left is spread thin, with a quarter in `send`.

## Choices

- **Hold requests, not handshakes.** Slowing `accept` is simpler, but a device that hears nothing for 1.5 s dials the other
  relays, which multiplies the handshakes and moves the crowd far from home.
- **A device that is moving skips the lobby.** It is being served elsewhere, sends only a ping, and closes its old session on the
  pong. Holding it would stall a live editor. One that has no session sends its requests right behind its greeting, which
  tells the two apart with no flag.
- **Devices that are failing over have a line of their own,** with eight times the share. They say so with `Hurry`. One line
  would make a relay's death cost its editors several seconds more on a busy neighbour.
- **A share of each turn is no floor.** With ten nodes on two processors, turns took 50 ms and more, and backfill nearly stopped. The
  allowance now grows with turns longer than 8 ms. With 4 ms, the arithmetic says that a storm's own work would lengthen its turns up to the cap.
- **`Crowded` is one message for every queue,** and buys at most 15 s more for each request, since a lying relay can send it too.
  Raising the device's strain would have needed no new state, but would slow its failover for a minute.
- **Credit, not the bulk lane.** Pages on the unordered bulk lane would never be ahead of live records. But that lane may drop
  frames without either end noticing, and the gateway would still get more than it can write in a turn.
- **Reads are shared only between equal cursors at one gateway.** In this workload all readers of a board left before its
  edits, so their cursors are equal. In a real outage fewer will be.
- **Busy means behind on boards in use,** for 400 ms at a time. It used to include any backlog, for 5 s, which kept
  live devices away for the whole storm.

## What a flaky test hid

An end-to-end test had 160 readers fetch a board of 400 KB at 8 MB/s, and one edit finish meanwhile. It failed in 2 of 7 runs on a
crowded machine, and once earlier for serving 82 MB against a limit of 80. Both looked like the machine's fault. The same scene in the
simulator, where time is virtual, failed too once it asked for half a second an edit and had the reader fetch what it had missed.

| Found | Why | Now |
|---|---|---|
| The second edit was late. | One page for 64 readers costs 16 MB at once, and every fetch waited out the overdraft: 2 s at this rate, and by arithmetic 125 ms at the default. | Fetches within 32 records of the head have a third queue, which keeps a quarter of the rate in an overdraft. What they take is still charged. |
| With that quarter given to the existing queue for 256 records, the tenth edit was late. | The crowd's own last pages are within 256 records, and overdrew the reserve too. | The third queue. |
| 90.2 MB were served for 77.6 needed. | A repeat that crossed its answer stayed in one queue, while the reader's next fetch went to another. | A fetch withdraws its session's earlier one from every queue. It is 77.6 MB. |

Fewer readers for each read would shrink the overdraft, but give up shared reads just when they matter. Small pages during an overdraft
would be fair, but cost more for each byte when the node has least to spare. Neither was built.

A wrong guess on the way: 155 MB served looked like repeats. The writer had moved to its board's gateway with all 400 edits unsettled,
so the log held each twice.

## On one machine

At 0.2.0, with nodes, live devices and the crowd pinned apart. Each line is one run, none void and none with a violation.

| Run | Seen excess at p99, calm and storm | Last board | Served for each byte needed | Generator's lag at p99 |
|---|---|---|---|---|
| A quarter, one node a relay, before | 14, 151 ms | Over 40 s | 1.37 | 3 ms |
| The same, now | 18, 18 ms | 18.7 s | 1.02 | 2 ms |
| | 17, 19 ms | 22.5 s | 1.02 | 2 ms |
| Full size on 32 processors | 18, 64 ms | 29.2 s | 1.02 | 14 ms |
| | 22, 105 ms | 26.0 s | 1.02 | 27 ms |
| The same without pacing | 19, 342 ms | 84.9 s | 1.49 | 14 ms |

A quarter on one node is the full load for that node, but has no link between gateway and owner. At full size the target of 10 ms more is
missed. The rise is nearly the same in every region, also those whose edits seldom touch the returning relay, and the generator's
own lag rises with it. So the machine is probably too small for relays and devices together, as [separate machines](a-storm-on-many-machines.md) later showed.

## Keeping the crowd at home

These came after 0.2.0 (58a96d9, 5b8402d). They were not measured one by one.

| What went wrong | Now | The other way |
|---|---|---|
| A device that heard nothing for 1.5 s dialled all four other relays. A crowd's handshakes take longer than that, so every relay met the storm. That is why the rise was equal in all regions. | The SDK reports each step of a handshake. A device with no live work waits 3 s for the next step, and then dials one other relay. An edit ends the wait. | A longer fixed wait would slow every start against a relay that is silent. |
| Its timers for requests ran while it sat in the lobby. | It is four times as patient until it is admitted, and while its relay says `Crowded`. | |
| Live devices dialled their busy home about eight times each, which cost that node half a core for 20 s. | Other relays name a returning one only once it would take them. | |
| A returning node was busy until its whole repair was done, or for 6 s, and away from home each edit takes a round trip more. | It is busy only while live records wait over half a second for what it missed (`owner/repair/readiness.rs`). Quiet boards are repaired afterwards. | Never being busy brings editors home to a board that lacks its last minute. |

The last matters more than it seems. A quarter of all timed deliveries involve Washington, so devices that stay away for 1.7 s
of a 40 s phase are its slowest 1%, at about 97 ms.
