# A trashed board cannot be purged while three relays are full

**Open.** A model tester of 0.8.0 found it on the real programs, in 2 of 2 runs.

**How it showed.** Three relays were below their reserves, and all five voted. An admin put a large board in the trash, and purged it to make room. The purge timed out for as long as they were full, while a renaming of the group committed at once. Nothing was lost.

**Cause.** A purge waits until the group's index is synced. That never happens, since its last edit, the trashing, lies on only two relays.
In 0.8 a purge without the trash committed. Since [every purge syncs the index](purge-erases-what-has-not-moved.md), any edit of the index after the disks filled should hold it up. That is from reading `advance_purge_check`, and the case was not run on 0.9.

**Fix and test.** There is neither yet.
