# A killed upload left part of an attachment in a folder for good

**Found by** a model tester of 230106d0.

**How it showed.** Files named like `0-HASH#1` outlived their group's deletion.

**Cause.** The library writes such a draft and renames it, and its listing hides drafts.

**Fix.** A node lists and deletes a folder's files itself. Drafts then go with their blob, or as strays.

**Test.** `the_draft_of_a_killed_upload_is_listed_and_deleted`.

**Cost.** None.
