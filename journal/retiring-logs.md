# Retiring logs

**The problem.** Each crash of a node adds a log to every board that it goes on serving, and a notice named them all at 43 bytes each. A model tester of release 0.5 found that after about 1,500 crashes the notice outgrows a record, and the board is never trimmed again.
Heads, witnesses, fences and cursors grew in the same way.

| Option | Verdict |
|---|---|
| Continue an old log after a crash | A node can do so only once all four peers have confirmed its end, and the first edit cannot wait for that. It also does nothing for a board that is past the limit. |
| A watermark for each relay | Runs are random numbers, and those in stores fill all 63 bits. |
| Each notice names only what has changed since its base | A relay that has missed one notice cannot read the next, and a board with 1,700 logs and no snapshot needs several partial ones. |
| Remove the logs from relays' stores | A peer that still retains one would send it back, and receipts wait for the logs that a batch builds on. Six places would have to consult a list of the removed. |
| One hash for a list that travels with the snapshot | **Built.** |

The hash is dressed as the head of a log, the *mark*. A device that lacks it is then simply behind, and needs the snapshot. So no message was added, and syncing needed one exception: a witness with a mark may leave out a log without having lost it.
Nobody has to know that a log has ended. One that goes on is named again, so the fold retires all logs at once, and one snapshot brings a board of any age back.

The list is in the clear at the start of the snapshot's own blob. A blob of its own would have been uploaded less often, but needed its own rules for being freed.

**What failed.** Seeds that retire after one or three logs failed in 8 of 500 runs, all with a lying relay. A lie makes a reader step back in a log, and it then needs the snapshot again, but the notice no longer named that log. Retired logs also could not take a branch's name.
After both were mended, 700 of 700 passed, those 500 among them.

Two of 200 undo seeds then failed, after many relays had lost their disks. Such a relay learns of old snapshots from the notices in the retained logs, though their blobs are long freed, and with them their lists.
Nothing could be shown to include a mark without its list, so that snapshot stood for good, and readers waited for its blob. A snapshot whose list has not come by the time of its trim now counts as freed.
It takes two snapshots that have raced, since a later list holds every other mark: `a_wiped_relay_offers_no_snapshot_whose_list_of_retired_logs_is_gone`.
A relay also begins no round unless it has the snapshot to start from.

**Result.** With 140 logs, the longest list between a device and a relay has under 20 heads: `notices_heads_cursors_fences_and_witnesses_do_not_grow_with_crashes`.

**What still grows** with each crash: 80 bytes in each relay's store, 43 in relays' lists during repair, and about 130 in the snapshot. A fold compares lists of logs pairwise, so its time grows with their square.
A board on which a relay has told two stories gets short notices, but long heads.
