# What became of the narrowed promises and checks

A model reviewer listed where release 0.6.0 had narrowed a promise, loosened a check or given a warning in place of a fix. This page says how each stands in 0.7.0.
Another model wrote it from the code, the manual and the journal, and ran nothing. *Open* means that it is among the [known issues](../docs/known-issues.md).

## Promises

| What 0.6.0 allowed | Today |
|---|---|
| A liar keeps a reader from syncing, or leaves a member with a different board. | The promise of one board is back. The stalls are [open](bugs/failing-seeds-of-0.6.md). |
| Adversaries do more than the threat model said, and operators must destroy retired keys. | Open: deleting versions, delaying a join, [filling disks](bugs/one-relay-fills-the-others.md) and [retired keys](bugs/retired-keys-still-sign.md). A liar can still give a viewer a version, or have a board synced early. |
| Newcomers read deleted text after a late renewal, an unopened board, a full group or a removal. | [Fixed](presenting-snapshots.md) with `safeguards`. A share syncs first, and never skips its snapshot. |
| They read what was deleted just before a link was used. | [Narrowed](bugs/link-used-soon-after-a-deletion.md) to about 2 s, and open |
| They read deleted shapes in the app. | [Narrowed](deleting-shapes.md#late-edits-after-the-deleter-has-left), and open |
| They read versions' names, unmerged edits, and what a liar hands over. | [Names](bugs/names-and-titles-reach-newcomers.md) and the liar are open. Unmerged edits are unchanged, and the guarantees list them. |
| A short disk shortens the day for objections. | Unchanged, as a choice. Readers now [object by themselves](auditing-snapshots.md). |
| Only objectors get the right board if one writer is from before the snapshot. | Unchanged. Another kind of confirmer would be a feature. |
| A newcomer's first reading needs a second relay. | [Narrowed](bugs/lagging-relay-serves-deleted-text.md) to a relay that may have missed records. Open for a space of over 32 boards. |
| Members may have an edit that is called refused. | It is called saved once a relay proves it. [Open](bugs/removed-copy-calls-a-saved-edit-refused.md) for blobs of release 0.5. |
| A power cut takes an edit that was shown. | [It is fetched again](bugs/power-cut-takes-a-shown-edit.md) for a week. The rest is a choice. |
| Erased content stays in Chromium's files for seconds. | Open |
| A sync needs the claimant or four relays. | Open, with two relays down |
| Compressed sizes betray a secret. | [Narrowed](bugs/compressed-sizes-tell-a-guess.md) by padding and by compressing authors apart, and open |

## Limits that a design could close

The [guarantees](../docs/guarantees.md#what-cannot-hold) now say in each of these rows what is a choice, or has not been built.

| Row | Today |
|---|---|
| A lying operator forks the federation's keys. | Fixed with `safeguards`. It now takes `--unchecked`. |
| Nobody objects to a wrong snapshot. | Fixed by audits. Open if only its signers have it open. The day is a choice. |
| Other writers never connect, so the quota fills. | [Open](bugs/lone-writer-fills-its-quota.md) |
| A power cut after showing an edit | A choice, to keep a sync of the reader's disk off each edit's way |
| An attachment is never uploaded. | A mistyped id now fails. Waiting for a plausible one is a choice. |
| An idle device's relay hides edits for 15 minutes. | A choice |
| A relay reboots alone, or while two are down. | Both need a counter of boots outside the disk, which is a feature. |
| An admin keeps links at a removal. | The admin's choice, and not the default |
| A lost device has no standby package. | Keeping its epochs is a choice. |
| A device's store is copied. | An app can encrypt it. Doing so by default is a feature. |
| A store loses its last writes with its count. | Keeping the count at relays is a feature. |
| A seat is taken before the epochs that two relays missed. | Carrying them in the Welcome is a feature. |
| A wrong snapshot has one earlier writer. | A feature, as above |
| A thief spends the allowance. | Refilling it at a revocation is a feature. |
| The recovery key is lost. | A second key is a feature. |

## Checks

| Check | Today |
|---|---|
| The seeds of the race at a lagging relay | Restored to 20..60 |
| The wait for mail to be witnessed again | Restored to 2 s |
| Taking over from a frozen tab | Restored. It no longer excuses itself. |
| Editors through restarts beside starved relays | The median stays. `editors_carry_on_through_such_restarts_in_every_run` is expected to fail. |
| A large board on a delayed line | Unchanged. The [crawl](bugs/slotted-path-passes-for-narrow.md) is open, with its own test. |
| The drag of 3,000 shapes | `a_newcomer_downloads_at_most_thrice_what_the_board_holds` shows what it does not, and is expected to fail. |
| Erased files in Chromium | They still wait for clean files, and the delay is open. |
| The seeds' time for attachments | Not raised again. [Two seeds](bugs/range-fetches-whole-pages.md#still-open) miss it, which is open. |
| The lab's stall of a removed author | Unchanged. The lab does not measure how long a saved edit is called refused. |
| An heir's rows | Unchanged. Nobody has checked whether the missing samples make a quota count too little. |
| Reads by a removed device | A gateway with a lying stand-in is still excused. |
| The browser's test of claims | Unchanged. Its reader stays away from the claimant, where it would simply read the edits. |
| The check of syncs | Looser since ea9949c1. It excuses a sync that reports a claim also if the only other copy is at the liar, which can deny it. |
| Settling, the peak's load and an idle device's pings | The reviewer found these justified or already restored. |

## Warnings

| Warning | Today |
|---|---|
| Use `--first-boot` only once. | Fixed. A node ignores it if its peers know better. |
| Never vouch for a restored disk. | Fixed with `safeguards`, since a vouch counts only with every other disk. |
| Agree on a proposal first, and check the other relays' health. | Fixed. `endorse` asks the relays. |
| Sign no map during a move, or from an old file. | Fixed. The commands refuse, and `--unchecked` is open. |
| Turn off the bucket's versioning. | Fixed. `node --check` refuses such a bucket. |
| Federations cannot share a bucket's URL. | Fixed |
| Allow room for `keep_trimmed_bytes`. | Fixed. The disk's spare room bounds it. |
| Restore a device's backup into an empty folder. | [Fixed](bugs/node-backup-over-its-folder.md) |
| A command exits with 0 beside a claim. | Fixed. It exits with 3. |
| Call `board.recover()` within a day. | Fixed. Readers object by themselves. |
| An add goes ahead after 10 s. | Fixed, unless a relay has told two stories of the board, which is open. |
| Destroy retired keys. Sizes can betray a secret. | Both open |
| `synced` can be true while `claimed` is. | A choice, so that one liar cannot hold up every sync |
| Keep `backfill_bytes_per_s` below the link, set the lasting name, and keep `/dev/shm`. | The warnings stay. Measuring the link, or demanding the name, would be features. |
| Take care after restoring all five relays. | The warnings stay. A mode for restores would be a feature, and two faults there are open. |
| Stores are not encrypted by default. | Using the system's key store would be a feature. |
| A local cluster's token never expires, a copy of an open folder releases its lock, and `gc: false` keeps history for everyone. | The warnings stay, and nothing was built. |
| Call `close`, and wait for `finish_upkeep`. | The warning stays. Dropping a client still only asks it to close. |
