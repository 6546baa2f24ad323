# Ctrl+Z after a restore deleted words, and Undo brought back only the shapes

A model tester restored a version and pressed Ctrl+Z at once. Each press deleted a word of the notes for everyone. The focus was in neither editor, so the browser gave its own Undo to the last field that had been typed in. The canvas and the notes also had a history each, and each took back only its half of a restore.

The notes now ignore an Undo that comes while they lack the focus. A restore is one step of both histories, which is blank in one that it did not touch. Outside the editors, the keys take back a restore if that is the user's last step, and do nothing else. The tests are in `web/tests/app-undoing-restores.test.ts`.
