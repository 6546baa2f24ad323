# The checks that were loosened

While 0.4.0 was developed, several checks came to excuse a failure. A model listed them, and another, which wrote none of the fixes, took the excuses out to see what would fail.

## The simulator

| Excuse | Outcome |
|---|---|
| A synced board may lack an edit that raced a removal. | The [bug](bugs/member-k12-synced-without-edit.md) is fixed, and the check was rewritten with it. It now owes a sync every saved edit that a sound witness holds. |
| A revoked device's seat may stay if its user has no other device. | **Removed.** Relays now carry revocations to groups themselves. |
| A removed device's read fails only if the record's origin knew of the removal. | **Tightened.** It also fails if the node that handed it on knew. Reads at two relays that both had not heard stay excused, as the guarantees say. So a relay that is slow to learn after a heal is still left to the scripts in `returning_relays.rs`. |
| Any later seat excuses such a read. | **Tightened.** The seat must have been chosen when the record was handed over. |
| With a liar, nothing that a removed device is handed is checked. | Already narrowed to the edits that the liar itself handed it. |
| With copies or a liar, a member need not have every key on entering an epoch. | **Removed for a liar.** For copies it starts only once one has been made. |
| A board may have a gap behind a liar. | Kept. It needs a liar that never stops, and an unsaved edit that only it holds and whose author may no longer write. Nobody can supply that edit, and the check proves that it is all that is missing. |
| Narrow lines get more than a minute. | Kept. The extra is the time that the owed bytes need at the line's rate, and relays get none of it. |
| A flooding viewer is always removed. | Kept. Without that, 26 of 120 seeds fail with its changes still waiting, as they must at one in 10 s. `churn.rs` checks that rate, and that the backlog delays nobody else. |
| `narrow_links.rs` types nothing during a download's first flight below 256 kbit/s. | Kept. A relay sends 12 KiB before it knows the line's rate, which takes 1.5 s at 64 kbit/s. The performance page had left that out, and now says so. |

| Seeds | Checks | Result |
|---|---|---|
| 9,700,000 to 9,710,000 | The tighter check of reads, with no excuse for seats, gaps or narrow lines | All passed. |
| 9,720,000 to 9,723,000, and 9,730,000 to 9,731,000 | The tighter checks of reads and keys, as they are now | All passed. |

The gap and the narrow lines were needed in none of the first sweep's seeds. We kept them all the same, since both cases are real, and a check that fails on right behaviour once in a long sweep costs a search each time.

**A wrong guess about keys.** Without any excuse, about one seed in eight failed that check, so we excused only the copies themselves. Seed 9710129 then showed another member without a key, just after a copy had committed what we took for a reset.
The check that members at rest hold the same keys, which open every saved edit, has no excuse.

## The audit

| Excuse | Outcome |
|---|---|
| `away.py` rotates every member first. | **Removed.** The [bug](bugs/single-commands-trim-nothing.md) is fixed, and the script holds without it on the real programs. |
| Late reads in partitions | Already narrowed to devices that were both at relays which the cut kept from a majority. |
| Late reads and writes at two stale relays | Kept. That case cannot hold, and `handed.py` checks that it ends once a member has told those relays. |
| No limit on stalls in wider faults | Kept, and it is a gap. The rules require only some progress in each fault of 10 s. The stalls are printed, and the long ones are known issues. |
| A removal ends when the removed device itself reaches the next add's epoch. | Kept. The add's epoch comes from another device's outcome, and nobody can enter it before it is certified. So the device's word only dates a seat that it does have. |
| The load grew from 270 to 280 s. | Kept. A longer load excuses nothing, and a fault that outlasts it still fails the run. |
| Guests are removed with `--keep-invites`. | Kept. Another rule needs links to outlive them, and a plain removal is checked on a link of its own. |

## The package's tests, and tests that were dropped

These were read, and not run again.

| Excuse | Outcome |
|---|---|
| Random users accept any value on a shape that two people deleted. | Already removed, when 0048828d mended Undo. |
| The differential test avoids some half surrogate pairs, and mends the oracle's. | Kept. Plain Yjs spoils those pairs with any provider, so the oracle has no right answer. The mending accepts only a whole pair where the oracle has two broken halves. |
| It waits 60 s for a trim. | Kept. That is the patience of every test of the package, and no promise gives a time. |
| No browser test of truncated updates | The reader is shared, and `an_update_cut_short_anywhere_is_refused_and_changes_nothing` tests it natively. |
| No bound on viewers at a gateway that is short of time | `overload.rs` holds a starved node's own viewer to 1 s. |
| No test of a stalled thread that writes to sockets, or of floods on real trunks | Still a gap. `crates/node/tests/trunks.rs` has a long turn and a backlog, and the rest is tested only on cores. |

## Doubts about what cannot hold

A second model reviewed the rows of "What cannot hold", and found that four reasons did not cover their whole row. A third settled them.

| Row | What a better design might do | Outcome |
|---|---|---|
| One signer has lost its disk, and the other passes the edit on late. | The wiped relay could say that it was filled in without the fifth, and the sync could wait for that one. | It stands. A relay must be repairable while another is down, and that one may then come back as the only liar. It would name a record that does not exist and never finish filling the other, and so stop every sync. The row now says so. |
| An attachment that nobody has made | An id with its author's signature would show that it is made up. | It is a [known issue](bugs/made-up-attachment-is-awaited.md), which needs a new feature. The row keeps only an author that never uploads. |
| A revocation that two relays hear late | A new group's seats could wait as long as an old group's do. | [Fixed](bugs/liar-seats-a-revoked-device.md#a-new-group). |
| A thief spends the allowance, and a newly linked device waits. | Allowances could be for each device. | It stands. A thief links devices just as the user does. Either their allowances have a total, which the thief can spend, or any member can flood a group by linking more. The row now says so. |
