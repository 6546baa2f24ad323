# The last checks of release 0.6.0

A model tester that wrote none of the system played these, with the [recorded load](load-check-of-folds-and-retention.md) and the project's own scripts.
Commit 27bc11e5 has the release's relay and device code. The frozen commit, f7cef2f9, adds only an option of the lab, workloads, fixtures and documents.
All of it shared 32 cores with builds and with each other, at load averages of about 30 to 75. Starting the two timed scripts beside the rest was a mistake, since it left their failures unexplained.

## What failed

| Check, played once on 27bc11e5 | Result |
|---|---|
| `scripts/drill` | Every step of the operator ended, in 264 s. But the run was void, since 1% of edits were made over 897 ms late, and it had 166 violations. The ten that it printed were devices that lacked saved edits at the end. Editors stalled for 36 s even in the warm-up, so overload is the likely cause. That is not shown. |
| `scripts/mixed-releases` | 22 of 24 rules held. An editor stalled for 1.5 s in an upgrade, against a limit of 1 s. One lab device's first edit was never saved. It was made 56 ms before the load ended, so the lab may not have waited for it. Neither is traced. |
| The recorded load, with disk faults | Three devices of a removed user read edits of the old epoch, made up to 2 s after others were told. They and the senders were all at the two relays on the small side of a partition, which is [the case that cannot hold](../docs/guarantees.md#what-cannot-hold). |

## What held

Seven recorded runs on 27bc11e5 had 38,549 edits and 183 faults: kills, pauses, cuts, wipes, rollbacks, moves of shards and power cuts.
A power cut shut down the ext4 volumes of one, two or all five relays without a flush. Each such volume lost a file that had not been synced, so the cuts were real.

| Promise | Found |
|---|---|
| One history, and one outcome for each change | Held |
| Saved is kept, also through moves, and all boards end up the same | Held |
| A synced board has every saved edit | Held with four sound relays |
| An edit is refused only if its author has lost its right | Held |
| A removed device reads nothing of the removal's epoch or later, and a revoked one loses its seats | Held |
| Newcomers start from a snapshot, without deleted text | Held |
| Versions and attachments come back as they were | Held |
| Relays hold no plaintext, and erase what they have retained | Held |

The checker caught all 16 kinds of spoiled record. No relay lied, and wrong clocks, quotas and long absences were not played.
The [audit's](../audit/README.md#the-latest-result) first list kept all 20 rules, and `scripts/demo` worked on a fresh clone.
Of 24 reproductions of bugs in 0.5.0, 22 pass unchanged. The others pass once an esbuild app passes `workerUrl` and `wasmUrl`, and once the test waits out the day for which relays keep what they have trimmed.

## Changes to the load's checker

| Change | Verdict |
|---|---|
| Some moves count as faults of several relays | Too wide, since it excuses a whole move for a short fault within it. The four runs with moves also pass without that excuse. |
| A refused edit may become saved | Right. The guarantees promise it, and the edit must then be on the board. |
| Such an edit need not be reported as possibly saved | Right, since it was reported as saved. |
| A version counts as news on a closed board | Right, but looser. It excuses any news until the device's next sync. |

## The repeat on the frozen code

The seven runs were played again with the same seeds, and had 36,944 edits and 178 faults. No saved edit was lost, no history forked, and all final boards agreed. Six runs passed every check.
The run with disk faults failed once, for a closed board that got no `Changed` event. Its device was stopped from before that news until under 0.1 s before it opened the board, so this is the checker's mistake. The check was left as it is.

## By hand

- The stores of every release open, in the project's tests on the frozen code.
- The programs of 0.5.0's pages on the command line, the Rust SDK and the npm package run unchanged, in Node.js and in Chromium with Vite.
- Devices work through a balancer with PROXY headers of both versions, also in two pieces and with extensions. With no header or a malformed one they reach no relay.
- `diagnose()` gave nothing with five relays, `no-majority` with two, also `cannot-save` with one, and `offline` with none.

## Changed tests

The tests of stores and of a paste under a small quota are as strict as before. The drag's test has its first limit back, and one more.
It measures a newcomer's download against the board before compression, so it does not show the known issue of a large download.
The peak's workload now has no unasked key rotations in its groups of 2,000. That leaves every check alone, but is a different load, with fewer commits.
