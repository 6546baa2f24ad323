# A viewer's edit was called saved, and other faults around refused work

**Found by** a model tester of d7cdcff, who was given the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A viewer edited before its board was synced, and `whenSaved()` resolved. No fault was needed. | Such an edit is held until the sync, since it may be other members' work. The turn that refused it told the views a status that it had read before. | Held edits are taken first, and the status is read after them. |
| "Download my copy" had 0 of 25 refused pictures just after a reload, and said nothing. | All pictures together had 2 s. | The wait lasts while pictures keep coming, and a message counts those that are missing. |
| A picture was refused under 0.4.0. After the upgrade, "Save them now" said "Saved", and no relay ever got the picture. | That release dropped a refused upload's outbox rows and kept its chunks. | The app stores such a picture as a new attachment. |
| A document of 10,000 keys was given to a provider, and `leave()` was called at once. The work was refused. | The device holds a leave back only for what it has been given. | A change that affects the user first waits for the tab's unstored work. |
| Refused edits were applied to a connected document, as the manual says. They were saved, and the state stayed `refused`. | Only a catch-up made the device look again, since that takes a pass over the board. | So does an update that the app has applied. Keystrokes still cost no pass. |
| The same on a board that keeps history stayed `refused` for good. | The app's document had dropped a deleted letter, which the refused edit still had. | The content of what the board has as deleted keeps nothing refused. Sending it would publish what the user had deleted. |
| `export()` of an open board lacked an edit that was saved 50 ms before. | It trusted the sync of the board's opening. | It asks afresh. Our first version made providers emit `sync` for that, and a model tester's app that exports on `sync` ran 586 exports in 10 s. Providers now stay synced meanwhile. |
| With a used link code, `open()` in an empty folder said `has-device`, an offline edit stayed `local` for ever, and the app blamed a good invite link. | Each place had its own idea of a device that is turned down. | All three ask for its standing. |

We first meant to mend the third in the device's store, for every app. But an id of 0.4 is a hash of its author and stream, and the stream was only in the dropped rows. So nobody can upload under that id again,
and only the app knows where its document names the id. The changelog has the step for other apps.

The package cannot say whether an attachment is on the device, so the download cannot tell a slow disk from a picture that will never come. It gives up after 5 s with no progress. With that alone, 40 pictures were still all missing after a reload, since they come in one turn. So a former member waits for up to a minute.

**Tests.** `a viewer’s edit that is made before the board is synced is never called saved`, `a download says how many images it lacks` and `a refused image of version 0.4 is stored again, and no other is`.
The last has a stand-in for the board, and the tester's script plays that case with both releases. The other rows' tests follow `refused work is exported and reported` in `saving.test.ts`, and come first in `devices.test.ts`. The app's message for a used code has none.
