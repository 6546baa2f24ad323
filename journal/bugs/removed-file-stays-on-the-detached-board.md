# A file that was removed offline stayed readable on the detached board

**Fixed.** A model tester found this with the command line and five local nodes. The new board no longer listed the file, but a later guest downloaded it by its id.

**Cause.** A pass looked only at attachments of which the new board had never heard.

**Fix.** [The comparison](../nothing-is-left-behind.md) also covers removals and restores of attachments, and deletions of versions. The later of the two boards' notes decides.

**Tests.** `a_removal_that_crosses_the_move_takes_the_file_or_version_from_the_new_board`, and `a_later_admins_purge_brings_back_no_file_that_was_removed_from_the_new_board` for the opposite mistake.

**Cost.** The new board keeps a note of about 20 bytes for each file and version that it was given.
