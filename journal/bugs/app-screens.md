# Screens dropped typing, or said what was not so

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** Each row below was seen in Chromium.

| What happened | Cause | Fix |
|---|---|---|
| Another's rename dropped a title that was being typed. | The field was keyed by the title. So was the device's name. | `NameField` keeps what is typed. |
| "Not saved" became "Saved" for a user who was made an editor again. | The package forgot refused work. | It keeps it now, and the banner offers to save, download or discard it. |
| Signing out dropped a waiting revocation. | The package did not count changes. | It refuses now, and the app says why and offers to go ahead. |
| After a reload, a recovering sole owner was told to wait for another member. | The key is never stored, and the field for it was deep in a dialog. | A browser that began by recovery asks for the key while boards wait. |
| A join said "This link does not work" when another tab closed. | Every failure of the call was a refusal. | A restart of the device asks again. |
| "This is your last copy" stood over an empty board. | The words went by access alone. | They go by the document. |
| Revoking a device ended a link without a word. | Only the device that made a link reports its end. | The list of devices names the links that a revocation will end. |
| A refusal to leave stayed after the user had left. | Only Dismiss removed one. | A later success does too. |
| A device code of spaces made a new user. | It was trimmed to nothing. | The field refuses it. |
| Hiding the notes ended their Undo. | The history belonged to the editor. | It belongs to the document. |

**Cost.** None.

**Tests.** `web/tests/telling.test.ts`, the last two in `keeping.test.ts`, and the last in `gestures.test.ts`.
