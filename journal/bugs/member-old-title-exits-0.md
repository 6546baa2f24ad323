# A backup showed an old title as up to date

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A backup from before a rotation and a renaming printed the old title beside the newest fingerprint, and exited with 0.

**Cause.** It lacked the key of the new title, kept the old one, and nothing waited for that key.

**Fix.** `GroupInfo::is_title_stale` says so, and `group status` and `group list` wait for it to end. Making every sync wait was the first idea. A title that nobody can read would then have held up `sync` and boards that are whole.

**Test.** `a_backup_that_cannot_read_the_newest_title_says_so_until_it_can`.

**Cost.** One byte at the end of each group's stored summary. Older rows are read without it.
