# After a second share, relays trimmed an editor's edits on one user's word

A model tester found it in the change that [keeps things hidden](../presenting-snapshots.md#keeping-it-hidden). Ann adds the editor Cy while Bob is away, shares again, and makes Bob a viewer. She then confirmed alone.

**Cause.** Relays chose who must sign by the latest presenter and the earliest epoch. That left out Cy, and forgot who had presented first.

**Fix.** Each presentation that no confirmed snapshot covers counts again, with its own author and epoch.

**Later.** Cy had to sign, but could not compute the second snapshot again, since that hid Cy's records too. A replaced presentation now stays in force while a writer is among its users, so Cy folds from the first one.
Relays keep three such blobs at most, and none at a share that finds half the quota used. At first they did not count against it, which would have let an admin store three on each of 10,000 boards. The earliest matters most, since its writers must sign every later snapshot. The writer of a fourth share still starts from a later one, and so does any at a relay that lacks the blob: `so_does_one_of_a_later_share` is expected to fail.
The tests are `a_newcomer_checks_what_later_shares_have_made_of_its_edits` and `a_snapshot_that_is_kept_for_a_writer_reaches_no_later_guest`.

**What stays.** If Cy runs 0.6, it reads nothing until it is upgraded or made a viewer.

**Test.** `a_second_share_gets_no_writers_edits_trimmed_on_one_users_fold`.

**Keeping more.** With 64 kept blobs in place of three, `so_does_one_of_a_later_share` passed, and so did the other scripts of hiding and trimming. It was not landed, since it only moves the limit, and a peer reads at most 160 notices and endorsements of a board. A node that missed a presentation for that reason could show hidden records.
Each kept blob takes a board's size, so some limit must stay. Beyond it relays would have to refuse the share, or trim nothing until the absent writer returns.
