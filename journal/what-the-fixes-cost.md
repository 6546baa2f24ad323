# What the fixes of 0.5.0 cost an edit

We timed `tessellate-lab run workloads/steady.toml --seed 31` at 6dba9c2 and af0fa51 in turn, three runs each. Both were release builds, on a 32-core AMD EPYC virtual machine that ran nothing else.
The workload has 10,371 devices and 21,000 edits a second. No run was void or had a violation.

| | 6dba9c2 | af0fa51 |
|---|---|---|
| Saved, p99 beyond the links' delays, ms | 46.9, 42.5, 42.5 | 42.8, 44.8, 44.0 |
| Seen, p99 beyond the links' delays, ms | 34.8, 30.7, 31.6 | 29.1, 35.6, 32.8 |
| Relay CPU for each edit, µs | 177, 167, 164 | 172, 163, 171 |
| Longest stall, ms | 360, 304, 242 | 416, 408, 350 |

The first three differ by less than their spread. The longest stall was higher in each pair, which three runs do not settle, and we did not look for a cause. Relays made about 1.5% more signatures and checks.

We timed 860a7dc in the same way, after the fixes that followed. Again no run was void or had a violation.

| | 6dba9c2 | 860a7dc |
|---|---|---|
| Saved, p99 beyond the links' delays, ms | 44.5, 41.5, 40.7 | 47.6, 46.9, 51.7 |
| Seen, p99 beyond the links' delays, ms | 33.8, 30.3, 30.9 | 40.7, 36.9, 42.8 |
| Relay CPU for each edit, µs | 172, 164, 159 | 177, 170, 185 |
| A change's outcome, median, ms | 606, 602, 598 | 668, 668, 672 |
| The same, p99, ms | 864, 877, 864 | 983, 987, 991 |
| Longest stall, ms | 365, 290, 359 | 355, 327, 381 |

The edits' tails and the changes' waits are now outside the spread, and relay CPU is higher in each pair. The medians of edits differ by under 2 ms.
A change waits for assents, which is one more round between relays. We did not look for what lengthens the edits' tails.

We timed a21a731 in the same way, which is one small fix short of the release. No run was void or had a violation.

| | 6dba9c2 | a21a731 |
|---|---|---|
| Saved, p99 beyond the links' delays, ms | 45.8, 42.5, 41.5 | 47.6, 52.2, 57.9 |
| Seen, p99 beyond the links' delays, ms | 35.1, 31.9, 30.6 | 37.6, 42.0, 42.5 |
| Relay CPU for each edit, µs | 166, 162, 161 | 169, 173, 176 |
| A change's outcome, median, ms | 602, 598, 602 | 668, 664, 672 |
| The same, p99, ms | 877, 872, 877 | 983, 991, 991 |
| Longest stall, ms | 351, 317, 358 | 388, 346, 431 |

So the last fixes add little to the cost of 860a7dc, though the tail of saving is about 5 ms longer.

The workload has no faults and uses the Rust SDK, so it says nothing of the npm package or of the costs under faults that follow.

## What each fix costs

These are as they stood at release 0.5.0.

- A change takes one more trip between relays, which added 85 to 160 ms in a simulation of five regions. It waits for the fourth relay, and for 4 s when the second of two goes silent.
- With one relay down and another silent, lying or being refilled, a sync waits where it used to end. Edits are still seen meanwhile.
- Edits that were made offline leave one round trip between relays later, or 2.5 s later if only one relay answers. A device whose removal is proposed and does not commit is served again after 8 s at most.
- After a start or a cut, a group's first request at that relay waits one round trip, and 2 s at most. A query of the members can show a removal before its event comes.
- A promotion to admin takes a lookup and a second epoch. A revocation takes one more hop between relays in each group, and a lookup if it is made with the recovery key. Replacing that key takes a sync of each group and a lookup, and a group that is created with many members is validated twice in a row.
- A recovery takes one more round of witnesses. After an unfinished replacement of the key it also takes three rounds of endorsements, and as many relays as a replacement.
- Linking a device takes one more round of endorsements. Replacing the recovery key takes two more, and needs four relays, or three once the other two have been silent for 4 s. `create_group` takes a lookup and a second epoch, and the group's first edits wait for that epoch. `create_group_with` returns only once relays have certified the group. A removal that waited for a backup's reset takes one more epoch.
- Blobs grow by at most 1.8%, and are hashed once more. Types that are nested over 512 deep are refused, and shown as deleted where a board has them already. Exports still have them.
- An edit writes up to two more pages to SQLite's log, and each chunk of a blob that is sent writes one more small row. In Node.js, others' edits appear one synced write later. In a browser, large attachments take a third more room and about twice as long to write.
- An open board keeps about 50 more bytes for each run of Yjs ids. A board from 0.3 with a lasting gap shows what follows the gap only after its first sync.
- With two relays down or full, the others keep about 100 more bytes for each edit until a fourth is back.
- Below a disk's reserve, directories and changes get 8 MiB at each node, and then only removals and revocations are taken. A deleted group's space returns at about 5,000 attachments a second.
- A group's usage is estimated, to about 3%, at relays other than its writers'. A device that joins while two relays are down fetches up to 16 earlier epochs.
- An idle device asks two relays about each closed board every 10 minutes, where it asked four about one board.
- A node's start after a failure reads its whole index once. A handshake grows by about 270 bytes for each change of the federation's keys.
- In the whiteboard app, a deleted shape stays in the document, hidden, until its deleter's browser next opens the board. A page that duplicates an image uploads its file once more.
- While a relay's network is full, a board's next edits wait for late receipts, and are seen that much later. A relay that falsely says that its network is full keeps a device for up to 25 s.
- When a starved node becomes the third relay, edits that were saved just before stay in the outbox until their authors send them again, about 8 s later.
