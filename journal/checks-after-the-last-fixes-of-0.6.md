# The checks after the last fixes of 0.6.0

A model tester that wrote none of the fixes repeated the [recorded load](checks-of-0.6.md) at f7d019df. The frozen commit, d6fae8ef, adds only a test and documents. [The seeds](bugs/failing-seeds-of-0.6.md) have their own entry.

## The recorded load

All seven runs were played twice, from seed 160000101, as last time, and from 170000101. The load and its checker are unchanged. They used debug builds beside a sweep of seeds and CI, at load averages of 42 to 107.

**Twelve of the 14 runs passed.** They had 79,603 edits, 3,907 changes and 334 faults: kills, pauses, cuts, wipes, rollbacks, moves of shards and power cuts. All 148 volumes whose power was cut lost a file that had not been synced, so the cuts were real.

**Both runs with disk faults and partitions failed one check.** In 7 and 13 cases a removed device read an edit of an earlier epoch, made up to 5.3 s after others were told of the removal.
In every case it and the sender were at one relay on the small side of a partition, which is [the case that cannot hold](../docs/guarantees.md#removals-and-revocations). The checker does not excuse that, and was left so.

| Promise | Found |
|---|---|
| One history, and one outcome for each change | Held |
| Saved is kept, also through moves, and all boards end up the same | Held |
| A synced board has every saved edit | Held with four sound relays. During wider faults 68 of 7,226 syncs, and three versions, lacked one, which the guarantees allow. |
| An edit is refused only if its author has lost its right | Held. One copied device called a saved edit refused, which the checker excuses. |
| A removed device reads nothing of the removal's epoch or later, and a revoked one loses its seats | Held |
| Newcomers start from a snapshot, without deleted text | Held |
| Versions and attachments come back as they were | Held |
| Relays hold no plaintext, and erase what they have retained | Held |

The checker sets no limit on waits. **One edit took 17.9 s to be saved while single relays moved shards,** and one took 17.8 s around a reboot of all five. Neither is traced, and the machine was overloaded. Median saves took 0.08 to 0.24 s.

Each time, the checker caught all 16 kinds of spoiled record. No relay lied, and wrong clocks, quotas, long absences and the npm package were not played.

A trial at 9929dda2, from seed 170000101, passed six runs. The seventh had [the checker's known mistake](checks-of-0.6.md#the-repeat-on-the-frozen-code) about a `Changed` event for a device that was stopped.

## Changed checks

| Commit | Change | Verdict |
|---|---|---|
| 3e3e241a, 82b2754d, 647507ee | A seed's read of a range has 71 s at 64 kbit/s in place of 60, and more with several logs or a lasting liar. | **Looser.** The range alone fits in 60 s, and the limit rose after seeds had failed. Other traffic filled the line in those. New scripts count the chunks, and some seeds still fail. |
| 3e3e241a | The rest of that attachment has 99 s. Earlier uploads must end. | Looser where 60 s was impossible, and stricter for uploads |
| da628541 | Settling allows for an upload that a leave waits for. | Looser where 60 s was impossible |
| a7e2623b | The lab ends a removed author's wait at the refusal. | **Looser.** The time until a refusal is taken back is no longer measured. Such an edit was never owed saving. |
| 9e268781 | The peak's largest groups fill their trees again. | It takes back a lighter load, which was not as strict. |
| e75b7139, 8f113b09 | A vote is judged by when it was signed, and by its own incarnation's announcement. | As strict, and stricter for an unannounced incarnation |
| 45ab0a15 | The lab takes no fragment for an edit. | As strict, and stricter for an edit that never leaves |
| c6da20a5 | A script no longer expects an edit to be published again. | As strict, since a variant keeps the old steps |
| a5844dd1 | The seeds' reader also opens boards with only an attachment. | As strict |
| fc44dbe6, e5e4cec4, 892e26ba, 77359bb9 | Tests' set-up and helpers | As strict |
| 0b59052f, d7ee27d9, f05f5aff | Tests of deleted code are deleted. | As strict |

## Reviews of the fixes

Reading found two faults, both now fixed. Erasing trims early on a short disk [cut the day for objections to two hours](bugs/retained-trims-fill-the-disk.md). And a board without versions kept [the note of each removed attachment](bugs/version-holds-a-later-attachment.md) for ever.

Postponed edits were tried on the real programs: an older home's conversion with 60 kills, old and new backups, a viewer, a stranger and a removed backup. So was an interrupted download of 60 MiB. All worked.
The other fixes were only read, and played by the seeds and the load. The History panel was not tried in a browser.
