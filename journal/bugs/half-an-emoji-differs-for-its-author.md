# An emoji that was inserted in halves differed for its author

**Found by** a model tester of 230106d0.

**How it showed.** A bot streamed text in pieces of fixed length. It saw the emoji, members saw two U+FFFD, and nothing said so.

**Cause.** An update is UTF-8, which cannot hold half a surrogate pair.

**Fix.** When it sends such an edit of a text or a value, the provider puts U+FFFD into the author's document too, as Yjs does when it splits a pair, and emits `error`. The emoji is still lost. Holding the edit back for the other half would leave it unsaved for good if none came.
A half in a `Y.Map`'s key or a root's name still differs until the board is opened again.

**Test.** "the author of half a surrogate pair is told, and sees what members see" in `web/tests/documents.test.ts`, and one there for values.

**Cost.** One search through each update that is sent.
