# A change behind a waiting leave made every sync time out

Found by a model tester of 6dba9c2, who recorded clients' requests under load.

**How it showed.** After a leave that waited for another member, any further change in that group kept all syncs from ending.

**Cause.** Only the leave itself was excused from holding up a sync.

**Fix.** So is every change that must wait for its outcome. Refusing those at once would be wrong, since the leave may itself be refused.

**Test.** `changes_behind_a_waiting_leave_wait_for_it_and_hold_up_no_sync`.

**Cost.** None.
