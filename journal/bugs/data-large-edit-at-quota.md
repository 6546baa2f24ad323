# Just past the quota, a large edit blocked its author

A model tester of 6dba9c2 found it, while testing data and storage. An edit of 80 KB was refused although the edits' eighth had room, and all later work waited behind it.

**Cause.** Such an edit travels as a blob, and `check_quota` gave it the attachments' limit.

**Fix.** Chunks that carry `EDIT_MARK` get the edits' limit. An edit too large for that eighth still blocks its author, as in [the lockout](data-quota-lockout.md).

**Test.** `space::an_oversized_edit_may_use_the_edits_share_past_the_quota`.

**Cost.** A modified client can use the edits' eighth for attachments, as it could already use the snapshots' share.
