# Checking the promises after the lanes

The relay's hot path was rebuilt between 780c5142 and 588eced0. A model tester who wrote none of it read those changes and played the shorter check on a release build of 588eced0.
**It found no loss, leak, fork or wrong answer.** In two runs, one edit [waited out an outage](#an-edit-that-waited-out-an-outage) although two relays were in reach, and that is open.
The machine's load was about 200 on 32 cores, so no time here is a benchmark. Its verdicts on tests are with the [other changed tests](changed-tests-of-0.8.md#from-780c5142-to-588eced0).

## What was read

| Change | What could have gone wrong | Finding |
|---|---|---|
| [TLS records](the-lane.md) | Limits, splitting, nonces, key updates, alerts, partial reads, growing buffers | Sound. Sequence numbers go on from rustls's, after its tickets. A header is judged before its body comes, so an open connection keeps one record at most. A broken one is removed by the same order, and is never read again. Both listeners offer only TLS 1.3 and the two ciphers that the framing knows. |
| The same | Differences from rustls | Every alert ends the connection, `user_canceled` too. So does a 33rd record in a row without data. The relay changes its own key after 2^23 records, and does not ask a device to change its. |
| Connections by number | Lasting connections are displaced by passing ones, until the table is 32 times too large. | A wrong guess. The gateway skips numbers whose place is taken, so the table stops growing at that one's size. Nothing asserts this link between the two. |
| The index's filters | A false "absent" | None found. Every key's first 33 bytes are marked, tombstones included, and a range uses them only if both its ends share them. A file that cannot be read lets all pass. |
| The same | Ranges now take the newest value by the order of runs, and not by sequence number. | It holds in lsm-tree 3.1.10, whose `optimize_runs` keeps a file behind every newer one that it overlaps. Check that at each upgrade. |
| Excused peers | A receipt or a pledge without the origin's signature | None. An unchecked batch is only stored and announced, and is checked before any signing. But an origin can now choose this for all four peers, where each peer chose before. No script has a liar do so, and only batches of 8 records or more are excused. |
| Shared epochs | A removed device shares a later page. | Sessions share only a page of the very same range, which was cut to each one's rights. A repeat is ignored after the check of its seat, and for 2.5 s at most. |
| Bridging's shortcut | A newcomer gets deleted content. | It skips two checks only for devices that both would pass. |
| Fetching ahead | A rehearsal's stale result is used, or its writes last. | Neither. The step itself runs again on the main thread. |

`operator relieve`, the new plans of `--unchecked` and the erasure of ended users were read without a finding, and huge pages only in part. The device's changes were not read.

## What was played

| Run | Size | Result |
|---|---|---|
| The audit with trims, where every second device is of 0.7.0. Its faults were a second node, two moves by `operator relieve` with the heir killed a second into the first, shards moved to a paused node and back with `--unchecked`, all five killed, an empty disk, two relays paused, ten quick kills, an old disk and a reboot of all. Stores had flushed and merged. | 13,780 recorded calls | All 20 rules hold, and the checker caught all 61 forgeries. |
| The lab's `audit/load.toml` at half its scale, on those nodes meanwhile | 155,000 edits and 277 changes | No violation |
| `workloads/faults.toml` at its full rate, with `--time-scale 0.7` | 685,000 edits, 2.9 million deliveries and 1,197 changes | No board was late or lost. **One violation** of `majority_rule` |
| Seeds 880110000 to 880110599 | 600 | All pass. |
| Python's `ssl` on the browsers' listener | 300 key updates between pings, a handshake a byte at a time, a resumed session, a close, a spoiled record and TLS 1.2 | The same answers and alerts as before the change |
| `openssl s_client` with key updates | Both ciphers, a retried hello, padding, small records, no middlebox mode, and only AES-256 | The same. The last is refused, as before. |
| The npm package in Node.js, directly and through a proxy that cuts OpenSSL's records at random and made 543 key updates | 163 edits of 0 bytes to 3 MB, 60 of them around a record's limit, and attachments of up to 12 MB | Every byte is equal, with no TLS error. |

The package at first hung while making a link, which looked like a fault of the framing. That copy was built before detached boards changed version 6 of the rules.
A command line of that age cannot found a group either, and says only that relays did not finish in time. Both are unreleased, and 0.7.0's command line founds, invites and joins.

## An edit that waited out an outage

The lab reported `edit 3 of device 4 waited for a majority, with two relays in reach`, in the team `live/30` at seed 1. The edit was saved in the end.
That run kept no history. So both builds then played four such outages side by side: relays 0, 3 and 4 are killed for 8.4 s in every 17, at 2,000 edits a second and 1,200 changes a minute.

| Build | Violations | Longest stall |
|---|---|---|
| 588eced0 | One of the same kind | 11.2 s |
| Before the lanes | None | 12.2 s |

In that one, **the device was at no relay for 9.5 s.** It had left relay 1 for relay 0 at 38.4 s, lost that at 40.5 s, and reached relay 2 only at 50.0 s, after the others were back. Relays 1 and 2 served its team all along.
So the fault is probably in the device's dialling, and not in replication. Why it did not dial them is not traced, and one event against none does not show whether it is new.

## What was not played

- A cold store on real processes. No run fetched anything, so only the seeds cover the rehearsals.
- The PROXY header, browsers, nodes of 0.7 beside these, and a key that is worn out, which only a unit test reaches.
- `workloads/operations.toml`. The audit's moves stood in for it.

[This workload](checking-the-promises-after-the-lanes/outages.toml) plays the outage in which one device reached no relay.
