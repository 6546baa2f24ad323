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
Jitter between relays happens in another process and stays in. The report gives its mean, which was 0.9 ms on a loaded machine. The old figure is still there, as the gross excess.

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
