# An emoji that was inserted in halves differed for its author

**Found by** a model tester of 230106d0.

**How it showed.** A bot streamed text in pieces of fixed length. It saw the emoji, members saw two U+FFFD, and nothing said so.

**Cause.** An update is UTF-8, which cannot hold half a surrogate pair.

**Fix.** When it sends such an edit of a text or a value, the provider puts U+FFFD into the author's document too, as Yjs does when it splits a pair, and emits `error`. It remembers a first half by its id. When the second follows in the text, another edit puts the pair in the place of the two marks. Holding the edit back for the other half would leave it unsaved for good if none came.
A key with a half is renamed as members see it (`half-keys.ts`). Renaming alone would be worse than the bug: the app's next value would follow no other, and lose to the first. So that map then takes both spellings for one key.
If the key had values already, the new ones take their place among them as Yjs orders them for members. A plain value that loses there is set again, and a nested type is not.
A root with a half in its name looked empty to its author at the next start, since the board's content went to the other spelling. A provider now has the document's roots take both spellings for one, before it merges anything. Two roots that both had content before that stay apart, as `two roots that differ only in half an emoji look the same to their author` shows.

A model tester then found that a `disconnect()` between the halves handed the document over unmended. It is now mended first.

**Test.** "an emoji that is inserted in halves stays, and the author of a lone half is told and sees what members see" in `web/tests/documents.test.ts`, and those there for values, keys and a disconnect. For roots, `a root whose name has half an emoji looks the same to its author`.

**Cost.** One search through each update that is sent.
