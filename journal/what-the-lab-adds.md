# What the lab adds to a wait

The next targets for edits are 10 ms above the links when calm, and 150 to 400 ms in the seconds after a fault. The lab could show neither.

- Its own timers and jitter were about 4 ms of a calm median of 10, and far more on Wi-Fi and mobile links, whose jitter is 9 and 21 ms each way.
- It reported by phase, so a fault's first seconds were thinned by the calm ones after them, or needed `--time-scale` to be cut out.
- It charged every lost segment 200 ms and a round trip. Real TCP does so only for a lone one, so the lab overcharged drags and could not show a cure.
- It counted bytes only in total.

It also had three bugs: [absences counted as stalls](bugs/lab-counts-an-absence-as-a-stall.md), [catch-ups cut short](bugs/lab-cuts-a-catch-up-short.md), and [nodes miscounted around a fault](bugs/lab-miscounts-nodes-around-a-fault.md).

## Timers and jitter

| Option | Verdict |
|---|---|
| Subtract the mean | No. It would take the same from a lucky edit as from an unlucky one, and the tail is the unlucky ones. |
| Turn jitter off, and spin for exact timers | Not built. It changes the load that the product sees, and spinning takes the cores that the run needs. |
| Subtract the time from when bytes were due until the device read them | Not built. A device that is busy with its own work reads late, and that is the product's wait. |
| **For each edit, subtract the jitter that its bytes drew, and the time until the timer rang** | Chosen |

The link lies under TLS, so it cannot see edits. But the SDK reads, takes a turn, writes and then reports its events, all on one task. So `Sent` belongs with the last write, and `Merged` or `Saved` with the last read.
When a turn has several reads, the last was held least, so the error is against the product. A timer's ring is stamped by a waker of the lab's own, before the task is queued.
Jitter between relays happens in another process and stays in. The report gives its mean, which was 0.9 ms on a loaded machine. The figure with timers and jitter is still there, as the gross excess. It differs from the old lab's by the model of loss and by absences.

The check is that no wait may end up below zero, and that classes of link which differ in jitter should come out alike. This is `workday` at a fiftieth, from its history, on a loaded machine. It has the last edit of each delivery, in ms above the links.

| Link | Waits | Least: gross; net | Median: gross; net |
|---|---|---|---|
| Wired | 1,025 | 4.1; 1.3 | 16.5; 11.7 |
| Wi-Fi | 3,271 | 5.6; 1.2 | 20.5; 10.2 |
| Mobile | 2,329 | 7.4; 1.6 | 31.0; 11.8 |

## A lost segment

A model tester's script joins two network namespaces with 1% loss each way, and sends 16,000 keystrokes over real TCP for each row, 120 to 330 ms apart. A *chaser* is a 24-byte message 10 ms after each.
Each cell has the tester's run and ours, in ms above the link. The p99 is left out, since at 1% loss it falls on either side of the cliff by chance.

| Round trip | Chaser | Real p99.5 | Real p99.9 | The old lab | The new lab, at both |
|---|---|---|---|---|---|
| 50 ms | No | 270, 264 | 511, 471 | 250 | 250 |
| 50 ms | Yes | 71, 72 | 76, 76 | 250 | 62 |
| 20 ms | No | 225, 227 | 240, 374 | 220 | 220 |
| 20 ms | Yes | 31, 31 | 33, 32 | 220 | 30 |

The model has two rules and no fitted number. A later segment exposes a loss after a round trip, but not before the reordering window of a further quarter has passed. Otherwise the timer takes 200 ms and a round trip.
It is 1 to 20 ms kinder than Linux at p99.5. It misses the real p99.9 of lone keystrokes, which is about two timeouts. We suspect lost acknowledgements, which it does not model. So it understates what a chaser gains.

The emulated link ends in a loopback socket, so the kernel's own counters show no loss. A product that asks the kernel whether a connection loses packets will hear "no" in the lab.

## Windows

Phases and windows are now both *periods*, with the same tally, so every key of the report exists for each. At first a stall counted only for the period in which its edit was due.
The first run then showed a stall of 4.1 s in the calm phase and none over 0.4 s in the 4 s after the pause that followed. We take it for an edit that was in flight when the pause struck. A window now counts each stall that reaches into it.

## Bytes by kind

A node counts each encoded message where it is queued for a session or for another node, by its kind and without decoding it. Counting at the socket would have shown most cursors as `part`.
Whatever the sockets carried beyond that is reported as `framing`.

## A review

A model reviewer that had not written the lab read commit 546984e0 against 9551f289. It ran nothing. Its verdict is that the commit is a fair baseline.

**The product behaves as before.** Outside the lab there are only counters of what a node sends, two new fields of its status, and an option for test clusters that is off by default. No code of the device changed.

**The checks are as strict.** No rule in `check/` changed, and no deadline. The old lab took each group for settled once it had been so at any moment, and then collected the seats one by one.
`Team::hand_in` needs all groups settled in the very record that is judged. It looks again until the same deadline, and then hands in the record as it is, so work that never ends is still a violation.

**What it subtracts is honest,** and none of it reaches a check of a promise. An edit that is never saved or seen still waits for ever, and `longest_stall_ms` keeps timers and jitter. Three things can still flatter the product:

| What | Why | How to see it |
|---|---|---|
| A timer's lateness can be a device's own work. | A worker looks at its timers between turns. A long turn, even of the same device, makes them ring late, and `Alarm::lateness` calls that the lab's. | A change that makes turns longer raises `lab_added_ms`, so compare the gross excess too. |
| An absence cuts a stall short. | A person leaves after 3 s, and the whole absence is left out, though the fault might have held the edit for seconds more. The shortened stall is also placed at the return, so it can miss the fault's window. | It touches only those who leave during a fault. The others' stalls are whole. |
| The model of loss is kinder than Linux. | See [above](#a-lost-segment). | Never compare a figure on lossy links with the old lab's. |

**One kind of load is mostly gone.** People used to leave with an edit in flight all the time, by accident. Now they do so only after a stall of 3 s, so a calm run no longer checks that such an edit is saved on return.
A share of people who leave at once would bring that back, and absences would keep it out of the waits. It has not been built.
