# A caret in a shared text became a selection, and the next key erased the text

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** Two users had one canvas text open. Words for lines 1 and 3 arrived together while the first user's caret was on line 2. That user's next key erased nearly everything. A paste over the whole text did the same. The tester also saw a space land on the wrong side of another's word, Japanese input leave half-made letters, emptied words come back, and Undo do nothing while both typed.

**Cause.** Both directions compared strings. One common prefix and suffix made two insertions into one replacement around the caret, and `setRangeText` stretches a caret inside a replacement over all of it. The same comparison cannot tell which of two spaces is new. Any change to a text area also ends a composition and clears the browser's Undo. An empty text was not an element any more, so nothing updated its open editor.

**Fix.** `whiteboard/typing.ts` binds the text area to the `Y.Text`, and keeps the id of each letter that it shows.

- A local edit ends at the caret, deletes letters by id and inserts behind an id. So it is right even if the document has moved on, and remote words can wait while an input method composes.
- A caret stays behind the letter that it followed.
- Shapes no longer write words, but for a new one. Closing an emptied text deletes nothing: a text without words is just not shown.
- Undo in an open text uses the board's history, back to where the text was opened. A new kind of input starts a new step.

**Cost.** Each key walks the letters of that one text twice. This was not measured.

**Tests.** The first five in `web/tests/gestures.test.ts`. All five fail on the app of 6dba9c2.

**Rejected by reading.** Mapping the caret through each Yjs delta fixes the selection alone. It gives no place to a local edit that is made while remote ones are held back.
