# A new editor with `gc: false` brought deleted text back

**Found by** a model tester of 6dba9c2, who was given merging and boards.

**How it showed.** A password was deleted and trimmed away. A new editor opened the board with `gc: false`, and after the next snapshot every newcomer could read the password.

**Cause.** The edit that begins a history lists what was deleted before. The package made it as soon as the page opened, when the board was unread and the list empty. A member that had not yet folded its journal then kept the text for good.

**Fix.** On a board that is not synced, `keep_history` only stores a wish (`board/history.rs`), and the edit follows with the sync. Waiting alone would lose what the app deletes meanwhile,
and the history that its document brings along. So the wish collects the device's own deletions, and the edit leaves those out of its list.

We first looked for a mark that needs no waiting. Marks are intersected, so an early one would have to list everything that the device has not seen, and it does not know those clients.

**Test.** The first in `crates/sim/tests/edits/history.rs`.

**Cost.** What other members delete before that sync is not kept.
