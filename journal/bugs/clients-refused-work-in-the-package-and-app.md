# A viewer's edit was called saved, and refused pictures went missing

**Found by** a model tester of d7cdcff, who was given the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A viewer edited before its board was synced, and `whenSaved()` resolved. No fault was needed. | Such an edit is held until the sync, since it may be other members' work. The turn that refused it told the views a status that it had read before. | Held edits are taken first, and the status is read after them. |
| "Download my copy" had 0 of 25 refused pictures just after a reload, and said nothing. | All pictures together had 2 s. | The wait lasts while pictures keep coming, and a message counts those that are missing. |
| A picture was refused under 0.4.0. After the upgrade, "Save them now" said "Saved", and no relay ever got the picture. | That release dropped a refused upload's outbox rows and kept its chunks. | The app stores such a picture as a new attachment. |

We first meant to mend the third in the device's store, for every app. But an id of 0.4 is a hash of its author and stream, and the stream was only in the dropped rows. So nobody can upload under that id again,
and only the app knows where its document names the id. The changelog has the step for other apps.

The package cannot say whether an attachment is on the device, so the download cannot tell a slow disk from a picture that will never come. It gives up after 5 s with no progress.

**Tests.** `a viewer’s edit that is made before the board is synced is never called saved`, `a download says how many images it lacks` and `a refused image of version 0.4 is stored again, and no other is`.
The last has a stand-in for the board. The tester's script plays that case with both releases.
