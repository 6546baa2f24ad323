# The parts of the owner, and the timers

Any of `Owner`'s files could touch any of its state, and the waits of `relay`, `device` and `node` were spread over a hundred files.
The aims were parts that own their state, half of the named durations, and 1,500 fewer lines. **The first was met, and the other two were missed.**

`scripts/count-parts COMMIT` gives each column. The last also has other changes of the same day.

| | 83570da | Before, at 5760462 | After, at 8e16081 |
|---|---|---|---|
| `Owner`: fields, methods, files | 24, 201, 29 | 26, 217, 31 | 21, 90, 14 |
| `Shared`: fields, methods, files | | | 7, 47, 10 |
| Named durations | 228 | 220 | 186 |
| Lines | 32,158 | 40,679 | 41,837 |

This work alone removed 36 durations and **added 585 lines**: 456 for the parts' interfaces, and the rest mostly for a sentence on each timer.

## Parts

What kept the state together is a loop. An append can teach the acceptor an epoch, a removal raises a fence, and a fence is an append.
So a part that may append can be called again while it is at work, and Rust allows that only through the whole `Owner`.

The cut goes through that loop.

- `Shared` has the disk, the cache of topics, the epochs and the listeners. It cannot append.
- A part has private fields, is lent `Shared`, and returns what should be appended or pulled. Copies, pulls, the follower, the origin,
  pledges, the feed, peers' reads, backfill, the reserve, trims, the queue of cuts, snapshot questions, allowances, lookups and carrying are such parts.
- `Owner` keeps the loop (`appending.rs`, `host.rs`, `absorb.rs`, snapshots and cuts), and passes messages and effects between the parts (`receiving.rs`, `requests.rs`).

Copies and pulls store records halfway through their work. Each therefore lends the owner one batch or one answer, and takes it back afterwards.
The backlog of listed topics had been changed by both pulls and the follower, and now belongs to pulls.

The parts assert that a topic is busy just while one pull has it, that a batch is kept once and has a time to go, that only what is stored
is signed for, and that counts of bytes end at zero. None of these has failed in a seed.

Two other cuts were weighed and not built. A trait for each part, like the acceptor's `Host`, would still need the owner split in two
to lend it. One struct for the whole loop would have had 19 fields, and been `Owner` under another name.

**Behaviour did not change.** Each of the four steps gave the same trace as the commit before it, for all 300 seeds from 7,300,000:

```sh
for seed in $(seq 7300000 7300299); do tessellate-lab sim --seeds $seed --trace | grep -v 'passed in' | md5sum; done
```

Two orders did change, though in none of those seeds. An epoch that is learned while pulls are planned is acted on just after the planning,
and a review's pledges are appended just after its rows are deleted, in the same commit. Processor time was not measured.

What is left: `Shared`'s fields are open to every part, and so are `TopicState`'s. The unsigned witnesses share a file with the owner's methods that fill them.

## Timers

Each component now lists its waits in a `timers.rs`, with what happens when each ends. There are twelve lists.

| Wait | Names that it had | Values that changed |
|---|---|---|
| A device's retries: no answer, not yet, an empty answer, and their limit | 19 in nine files, now four | Limits of 4, 10 and 30 s became 8. First waits of 200 and 400 ms became 250 and 500. A join that is denied asks at least every second, not every two. |
| The acceptor asks a peer again | 5 | One 600 ms became 500. |
| A node was paused | 3 | |
| A batch's life, at its origin, its copies and its pledges | 3 | |
| Repair's timeout | 2 | A question about the feed waits 4 s, not 3. |
| The tick, a peer's silence, a rate's burst, a fetch of epochs, the acceptor's poll and its linger, the longest repair, a witness's delivery, the admin port, a key's announcement | 2 each | |

Three things went. TCP keep-alive on devices' sockets, since the gateway closes a silent session anyway, after 3 minutes.
A second `up_to`, and the calendar's own back-off. And the last metric that steered logic: beats were spaced by `records_taken`, and now by
the origin's own count, which includes records that are vouched for again.

| Seeds 7,301,000 to 7,303,999 | Failed | At rest only after 20 s |
|---|---|---|
| Before, at 0deb711 | 0 | 43 |
| After, at 415062c | 0 | 37 |

The thousand seeds before those also passed at 415062c.

## Why not half

The guess was that flow control and the chooser had left many timers needless. Reading every use showed few. What remains is mostly distinct:
23 for trunks, 22 for membership, 18 for consensus. Halving would have meant one name for unrelated waits, or numbers inline.
These looked needless, and were kept after reading, with no trial:

| Mechanism | Why it stays |
|---|---|
| The race for the quickest witness (3 durations) | Pongs give round trips between relays, but not that the nearest answers pings and no questions. A wrong choice cost 40% of edits 25 to 105 ms [once](what-an-edit-builds-on.md). |
| Waiting for swamped relays | A resend no longer makes a record. But without the wait a writer would resend and move while no relay has room, which a script forbids. |
| Waiting for a move before a resend | The resend would be free for readers, but not for a narrow line. It is the next one to try. |
| QUIC's keep-alive | Nodes of one relay exchange no heartbeats, and would redial for each question about a directory. |

`duplicates` found no logic written twice in the three crates, only lists of constants and fields. A search for unused public names found none.
The code for earlier releases that a search found is there to read their stores. So fewer lines would take fewer features, or libraries
in place of the trunks' congestion control and parity.
