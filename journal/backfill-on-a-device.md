# What backfill costs a device

Measured with `cargo bench -p tessellate-device --bench costs`, in the development profile (dependencies fully optimised), on
a 32-core machine with a load average near 90. Use the ratios.

| Step | µs a record |
|---|---:|
| Sign | 23 |
| Verify one by one | 61 |
| Verify in batches of 4 | 50 |
| Verify in batches of 1,000 | 27 |
| Apply 10,000 as they were made | 3.7 |
| Apply 1,000, one log after the other | 7.1 |
| Apply 10,000, one log after the other | 35 |
| Merge those 10,000 into one update, then apply | 5.2 |

**Signatures are nearly all of it,** so a page is verified as one batch, and one by one only if that fails. The guess was
a threefold gain; it is 2.3. A batch also passes some signatures that only the key's holder could craft and a single check
refuses. That lets a writer show different boards to different members, which it can do anyway by signing two edits under one id.
Signing only the last record of a chain would be faster still, but resealing after a new epoch breaks the chain.

**Logs arrive one after the other,** while their edits build on each other. `yrs` reworks everything that is waiting on
each update, so the cost a record grows with the backlog. From the first missing dependency on, the device gathers
updates and merges them first, as a tree with eight inputs a node, since the library sorts all its inputs at every step.

**Live runs survive a change of relay.** They were dropped with the session at first, and a reader that moved often with
tiny pages had not caught up after a minute. Their hashes show whether they fit, whoever sent them.

## A newcomer on a long history

`cargo bench -p tessellate --bench long_history`, same profile and machine, five relays on loopback. Two writers at different
relays move 1,000 shapes about 12,000 times a second, and a newcomer opens the board straight afterwards. Median of three:

| Edits behind the board | 10,000 | 100,000 | 1,000,000 |
|---|---:|---:|---:|
| First version | 278 ms | 5.9 s | 32 s |
| Every relay asks for the confirmation, and a confirmation prompts the next snapshot | 176 ms | 34 ms | 186 ms |

Snapshots were sound in the first version, but rare. Only the proposer's relay asked for a confirmation at once, and only among
its own devices, so writers in two regions waited 15 s. The time depends on how many records follow the last snapshot, which is
why the middle figure is the smallest. Ten million edits were not tried.

## A fault in `yrs`

Applying each stream in order was thought to be enough. But a republished edit carries part of another writer's updates, so
those can still arrive out of order, and `yrs` 0.28 then sometimes leaves waiting parts unapplied after their dependency has come.
One simulator seed in thousands showed a newcomer with every record merged and an edit missing. After each update, anything still
waiting is now applied again until that changes nothing. The table above was measured before this, which adds to the log-by-log rows.

## Why an upload took ten times its download

Both moved 256 KiB a round trip. For a download that is one turn at the relay. For an upload it is the time to *saved*: two
beats, two syncs and a paced write, about 17 ms on loopback and 100 ms between regions. The window was there to bound what a small edit
finds ahead of it in the socket, but most of it is not in the socket. It now grows, up to 4 MiB, while chunks are saved within
25 ms of the quickest. On loopback 10 MB went from 735 to 415 ms, against 116 for the download, both runs on a busy machine. The gain
between regions should be larger, and has not been measured.

## Ten million edits

The same benchmark, in the release profile on a busy machine, with a trim grace of 5 s. One run, 10,000 shapes:

| Edits | The board, encoded | A newcomer's sync | A relay's table | All its files | Its memory | Two writers' memory |
|---:|---:|---:|---:|---:|---:|---:|
| 100,000 | 0.45 MB | 0.10 s | 0.9 MB | 39 MB | 65 MB | 75 MB |
| 1,000,000 | 1.4 MB | 0.16 s | 1.6 MB | 89 MB | 38 MB | 367 MB |
| 10,000,000 | 11 MB | 1.7 s | 13 MB | 103 MB | 59 MB | 3,463 MB |

Untrimmed, the last would be 2 GB at each relay. The files beyond the table are the write-ahead log, which stops growing.
The board itself grows with its age, since Yjs keeps a tombstone for each run of moves. The devices' process holds about 300 times
the encoded size, and where that goes has not been profiled.

## One term for each author

A newcomer's sync of 100,000 single edits, with no snapshot, was the slowest of all operations, and half of it was signatures. The library's batch
has a term for each signature's key, with a full-length factor, although a history has few authors. Our own adds up each key's
factors first. What remains is mostly decompressing each signature's point, which no batch avoids.

| Three alternating runs on a busy machine | The library's batch | Ours |
|---|---|---|
| µs a record, in batches of 1,000 | 9.3 to 13.2 | 7.6 to 8.7 |
| The newcomer's sync, ms | 850 to 1,059 | 839 to 897 |

So the sync gains a tenth at most, which is within the noise. Merging the edits that a writer makes in one turn would remove most of such a board's signatures, and was not tried.

## Fewer records, and more threads

A newcomer's profile on 100,000 single records is 45% signatures and otherwise flat. On a busy machine, the median of seven newcomers:

| | ms |
|---|---|
| As it was, three runs | 1,646, 1,754 and 1,814 |
| A page's signatures on up to four threads, alternating with those | 1,440, 1,769 and 1,625 |
| Eight or more edits of one turn share records: 1,208 records | 243 |

Threads gain about a tenth there, since the other processors were in use. Merging is the cure for an import, and showed that
[snapshots must count bytes](what-grows-with-age.md#what-did-grow-with-edits). It does nothing for edits made by hand on a board whose second writer never connects.
Starting from an unconfirmed snapshot would, and was [turned down](who-confirms-a-snapshot.md) again.

## Over the whole cycle

Single samples had given 9 to 13 times the time and 12 times the table for 8 times the board. Two things were wrong with that measure. A newcomer reads anything
from none to a snapshot's worth of records. And both sizes had 10,000 shapes, so the bytes grew 8 times while the marks that Yjs loads grew 10 times.
The benchmark now scales the shapes too, and samples ten newcomers over a cycle, each in its own process. On a busy machine:

| Edits | The board | A newcomer's sync | Records that it read | Its memory | A relay's table at rest |
|---|---|---|---|---|---|
| 1 million | 1.03 MB | 171 ms (103–291) | 1,110–5,440 | 44 MB | 3.0 MB (1.2–4.8) |
| 10 million | 10.99 MB | 1,858 ms (1,177–2,494) | 7,264–43,848 | 266 MB | 17.6 MB (14.1–20.0) |
| Times | 10.7 | 10.9 | | 6.0 | 5.9 |

With `merged`, time grew 4.7 times, memory 6.5 and the table 11. Nothing superlinear was found. Keeping two bursts in flight, on two threads, did not shorten the
19 minutes on that machine. `merged` takes 9.
