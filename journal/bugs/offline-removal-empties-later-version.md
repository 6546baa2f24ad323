# An offline removal took a file out of later versions

**How it showed.** A model tester of 230106d0 found it. One member removed a photo offline, and another saved a version with it 70 s later. Once the removal arrived, restoring gave a board whose photo was not found.

**Cause.** The removal's tick, a minute past the remover's date, decided which versions held the file.

**Fix.** [A version's maker now says what it holds](../what-a-version-holds.md), and a snapshot waits until the removal's note agrees.

**Test.** `a_removal_that_was_made_offline_leaves_the_attachment_in_the_versions_saved_meanwhile` in the simulator. `a_full_group_makes_room_after_such_a_removal` covers the wait.

**Cost.** See the design.
