# Room in a full group, without promises

**The problem.** A snapshot used to wait behind its author's edits, so a full group had to take those first. A device sent `MakeRoom` with the blobs that it would free.
The relay added up what a snapshot would save, and kept a promise for each writer and board, which a restart forgot. Snapshots have since become [folds](snapshots-as-folds.md), which wait for no edit.

A snapshot also counted against the quota from its first chunk. So a board of over half the quota kept out its own edits for as long as its second writer was away.

**The decision.** Each kind of record has a [fixed limit](../docs/storage.md#a-groups-quota) past the quota, and the group's latest snapshot lies outside it.
One need is left. A group whose live content fills its quota must take a deletion, which relays cannot recognise and which waits behind refused edits. Only the last option was built.

| Option | Why not |
|---|---|
| A fixed share for each writing user, with no word from the device | Its ordinary edits spend the share before the user has deleted anything. |
| Deletions overtake the backlog. | An overwrite is a deletion too. Others would lose the old value, and never get the new one if that were refused. |
| A share that refills with time | The wait for room would depend on the quota and the backlog, and could be days. |
| **A submission that follows a refusal says whether its backlog frees space, and how large it is.** | It adds a byte to each submission. The relay remembers nothing. |

The room is the group's, and not each user's. A writer with changed code can use it up, as it could the promises.

**`sync` freed nothing** for three reasons. Relays looked at closed boards only when somebody wrote. They asked a writer whose board was closed only after some seconds. And the command did not wait for a board that it had yet to read, or for any snapshot once an edit had been refused.
`two_writers_that_only_run_sync_free_a_full_groups_space` shows the fix on real processes.

**What it deleted.** `Request::MakeRoom`, the promises, the sum over a board's blobs, and the quota's case for the blobs of large edits. A device that is refused such a blob sends the edit again as fragments.
