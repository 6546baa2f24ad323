# From a p99 of 150 ms to 16

The order in which the main number's causes turned up, with the wrong guesses. All figures are `seen_excess_ms` p99
in `steady` unless they say otherwise.

| Seen | First guess | Cause | Fix |
|---|---|---|---|
| 7 s, and edits unsaved after 30 s, on a machine with a load of 70 | The trunks' congestion control read scheduling delay as a queue | Never proved. The controller could do that, but starved nodes collapsed with the fix too. | Delay now rations only repair traffic. |
| The same collapse on separate machines, with handshake threads busy | Slow tunnels | A slow device suspected its relay after 0.5 s, dialled four others, resubscribed, and so grew slower | One dial at a time, and timeouts that stretch under strain. |
| 260 to 370 ms at light load on a quiet machine | Packet loss, then the disk, then membership changes. Turning off each changed nothing. | A relay that had just started reported no majority. Two thirds of devices left for a distant relay and stayed 20 s. Counting the reasons for each dial showed it at once. | A node assumes its peers reachable for its first 2.5 s, and devices go home sooner. |
| With a relay killed: stalls of 15 to 34 s that never ended | Devices hopping between relays | Partly. A node also read at most 512 trunk packets a turn, so once turns took 100 ms it dropped packets, and repair made turns longer. | The socket is emptied every turn. Both changes went in together; the stall fell to 2.3 s. |
| In the storm: 1.1 s | Backfill taking the main thread | Devices that were being served elsewhere came home into it | A busy relay says so, and they stay away. |

The lesson: three of the five were failover making things worse. Nothing in the data path itself needed to change.

## CPU

Profiles of a node's main thread in `steady` put a third of the time in `send` to device sockets, and about half in
the kernel altogether. The relay's own logic was 6%. Cutting lookups and allocations from the edit path, signing with
aws-lc and optimising across crates therefore left `steady` at 186 µs an edit, exactly where it began. They show only
in `saturate`, where writes are shared: a median of 60 µs became 40, with ranges that overlap.

What is left at saturation is spread thin: copying 14%, SHA-256 11%, hash lookups about 8%. Each of five relays copies
a record about seven times between the trunk and the table.

`io_uring` [does not help](device-writes.md). Not tried at that point: kernel TLS, merging a batch's entries by
topic, and a shorter record header (a 20 B keystroke is about 490 B on a device's socket).

## Memory

Transparent huge pages kept freed memory resident. Five nodes that had created 8,000 groups held 790 MiB with them and
581 MiB without, in one run each.
