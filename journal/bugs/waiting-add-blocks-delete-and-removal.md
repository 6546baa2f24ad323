# An add that waited for its snapshot held up a deletion, and removals behind that

**Found by** a model tester of the fix that lets no share skip its snapshot.

**How it showed.** In a full group with an absent editor, `group add` waits. `group delete` then exited with 3, and so did a later removal of another member, who went on reading. A removal of the waiting user that keeps links waited too.

**Cause.** Only a plain removal could overtake a waiting share. A deletion or a leave waits for all earlier changes, and all later ones wait for it. That had been bounded by the share's time limit, which the fix took away.

**Fix.** A deletion, a removal of the waiting user that keeps links, and any removal that would wait behind a leave now overtake the share as a plain removal does. The share is refused if the board is known to have deleted content. A leave by itself still waits, since an admin adds a successor and then leaves.

**Test.** `an_add_that_waits_for_its_snapshot_holds_up_no_deletion_and_no_removal`.

**Cost.** None.
