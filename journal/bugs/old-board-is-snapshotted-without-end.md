# An old board in a full group was snapshotted without end

**Found by** a model tester of 0.8.0. Idle writers at three relays uploaded a board of 1.6 MB again every few seconds, against their users' allowances.

**Cause.** A full group gets a new snapshot for any record beyond the last one's two notices, and writers at several relays leave more notices than two. Writers normally decline a snapshot with nothing new. But they cannot tell whether relays have heard of every freed blob, so on a board that has freed over 1,024 they never declined.

**Fix.** The relay, which does know that, looks at the records after the snapshot. If they are all notices, and none names a much larger snapshot that a trim would free, it asks for nothing. That also covers a snapshot which carries a removed writer's unjudged edit.

**Cost.** In a full group a relay reads up to 64 records after a snapshot, and stops at the first edit. It remembers the answer.

**Test.** `an_old_board_in_a_full_group_comes_to_rest`.
