# A group whose edits are refused cannot make room (open)

A model tester of 6dba9c2 found it, while testing data and storage. Once edits are refused for the quota, so are removals of attachments, and only operators can help.

**Cause.** A relay cannot tell a removal from an edit, and a notice waits in the board's queue behind a refused edit.

**Not fixed.** Letting removals through by their size, and notices overtake, was worked out on paper and is not enough. By the code, a writer that holds a refused edit can neither take a snapshot that others confirm nor confirm theirs, since its board has more than the relays' logs. With one or two writers nothing would be freed. A fix needs snapshots of the saved state alone, or removals that relays can read and act on.

**Test.** `space::a_group_whose_edits_are_refused_makes_room_by_removing_an_attachment`, expected to fail.
