# The app did not do what its pages said

**Found by** model testers of releases 0.5 and 0.6, in Chromium. `web/tests/app-promises.test.ts` shows each, except the last, which is in `deletion-model.test.ts`.

| How it showed | Cause | Fix |
|---|---|---|
| A guest left the page of a link that was made in an outage, and never joined. | The join reached the relays before the link did, and only that page tried again. | The browser keeps the link until the join ends, and tries from any page. |
| Such an editor was "Unnamed". | Editors' names travel in the open board. | That join also puts the name in the list of members, for one more commit. A user whom the command line has added still has no name until it opens the board. |
| A viewer who opened an editor's link was told nothing. | A member's link only opened the board. | A viewer's also asks for the join, and the board's page shows that refusal. |
| Another user's recovery key was refused only after a new one was shown. | `nextRecoveryKey` checked only its form. | It makes the check that the replacement makes first. |
| A signed-out browser was listed like a live one. | Signing out told nobody. | The browser first adds that to its name, and waits up to 5 s. Offline it can tell nobody. Revoking it would end links, and the devices that it added. |
| A downloaded copy that was dropped on a board had no notes. | Only Excalidraw read the file. | The notes are appended, unless the board has them. |
| An image that was cut before it had loaded could not be pasted. | The clipboard had no picture, and the board freed its own. | The cut is refused, with a message. |
| An Undo that crossed another's deletion and Undo was lost if its page closed. | Only the page knew what it had undone. | The browser stores that beside its deleted words, and its next visit takes out the copies. |
