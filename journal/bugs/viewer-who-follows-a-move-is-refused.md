# A viewer who followed a detached board was left with refused work

**Fixed.** A model tester found this with the npm package. A viewer's app gave its document to a provider of the new board, as the manual shows, while an editor's last keystrokes had yet to be brought over. The viewer got `reset`, and could not sign out.

**Cause.** The new provider took whatever the board lacked for the viewer's own edit.

**Fix.** A provider that may not write and has nothing unsaved notes the document's state when the board moves. If the document is still in that state, the next provider sends none of it until its user may write.
Telling a viewer of the move only once the new board had everything would have waited for ever where editors inherit only the right to view.

**Test.** `a viewer's document that has edits which are yet to be moved follows the board, and is not refused`. No cost was found.
