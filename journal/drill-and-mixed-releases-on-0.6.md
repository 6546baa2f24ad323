# Why the drill and the mixed releases failed

[Both scripts had failed](checks-of-0.6.md#what-failed) on an overloaded machine, with an edit that was never saved and devices that lacked saved edits. We played them with histories, and found no lost edit.

| Symptom | Cause |
|---|---|
| An edit was never saved. | [The lab took fragments for edits.](bugs/fragments-taken-for-unsaved-edits.md) |
| A save stalled for 6.6 s, and probably the one of 10.6 s | [The lab timed a refused edit until it turned out to count.](bugs/refused-edit-taken-for-a-stall.md) |
| A save stalled for 2.5 s in the simulator. One of 2.3 s on real processes fits this cause and the last. | [Receipts went to a session that the device had left.](bugs/receipts-to-a-session-that-was-left.md) |
| Devices lacked saved edits at the end. | Overload, as far as we can tell. See below. |

## Devices that lacked edits

Nine devices did so in the run whose history we read. Seven were guests that had been added again, and were reading their boards afresh. Seven of the nine had merged edits in the last 8 s of the record. Two had merged nothing for 48 and 73 s, while their own edits were saved.

We took those two for stuck on an old snapshot, but 200 simulated runs with removals, adds and pauses showed nothing like it. So we played the drill with a build that logs each board which makes no progress for 15 s, and with 120 s for draining in place of 20.
That run was for diagnosis, and the workload is unchanged. Of 508 such reports from subscribed boards, one waited for a snapshot. Those that we read waited for a page from their relay.
Every device had every edit 33 s after the load had ended, including the audit's newcomers. But catching up had taken up to 110 s.

Relays serve pages with what live work leaves over, which would explain that. We did not measure their queues.

## Every run

All had release builds and 32 cores. A void run is one in which the lab made its edits too late.

| Script | Code | Load average | Result |
|---|---|---|---|
| Drill | c82da240 | 37 to 81 | Failed and void. 46 violations: 27 fragments, and 19 about the nine devices. |
| Drill | c82da240 | Nothing else ran. | Failed and void. Nine first edits of a stream were "never saved". No device lacked an edit. The slowest edit was seen after 3.3 s. |
| Drill, for diagnosis | The same, with logging and the fix for fragments | 36 to 83 | Failed and void. No violation. The longest stall took 134 s. |
| Mixed releases | c82da240 | Nothing else ran. | Failed. Saves stalled for 10.6 and 2.3 s. |
| `audit/mixed.py`, with that diagnostic build as both releases | | 25 to 47 | All 24 rules held. The longest stall took 0.6 s. |
| The same, to catch a stall | | 23 to 53 | Void. The other 23 rules held, with 0.8 s. |
| The same | | 53 to 75 | Failed and void, with the stall of 6.6 s, and others of up to 3 s. The other 21 rules held. |
| Mixed releases | a7e2623b | 84 to 112 | Failed and void, with stalls of up to 3.4 s. The other 21 rules held. |
| Mixed releases | 8f113b09 | Nothing else ran. | All 24 rules held. The longest stall took 0.6 s. |
| Drill | 8f113b09 | Nothing else ran. | Failed on a stall of 1,253 ms, which is not traced. It was valid, with no violation and every attachment. |

None of these runs had the fix for receipts.
