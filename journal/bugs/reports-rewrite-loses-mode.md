# Rewriting a file lost its mode, and replaced a link

**Found by** a model tester of 6dba9c2, who followed up earlier reports.

**How it showed.** Under a strict umask `add-node` left a federation file that the node's user could not read. `keygen --add` on a link left the real file without the key.

**Cause.** The draft had a fixed mode, and was renamed over the path as given.

**Fix.** The path is resolved first, and the draft gets the old file's mode.

**Test.** `a_rewritten_file_keeps_its_mode_and_its_links`.
