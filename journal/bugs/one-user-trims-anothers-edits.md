# After a second share, relays trimmed an editor's edits on one user's word

A model tester found it in the change that [keeps things hidden](../presenting-snapshots.md#keeping-it-hidden). Ann adds the editor Cy while Bob is away, shares again, and makes Bob a viewer. She then confirmed alone.

**Cause.** Relays chose who must sign by the latest presenter and the earliest epoch. That left out Cy, and forgot who had presented first.

**Fix.** Each presentation that no confirmed snapshot covers counts again, with its own author and epoch.

**What stays.** Cy must sign, but cannot compute the second snapshot again, since it hides Cy's records too. If Cy runs 0.6, it reads nothing until it is upgraded or made a viewer.

**Test.** `a_second_share_gets_no_writers_edits_trimmed_on_one_users_fold`.
