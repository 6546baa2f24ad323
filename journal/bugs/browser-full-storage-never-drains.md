# A browser that its own unsent work had filled never sent it

A model tester of 56be720 found it while testing the package in browsers.

**How it showed.** Attachments or edits that were made offline filled the site's quota. None went out, `open()` rejected, `export()` and `signOut()` hung, and `erase()` failed.

**Cause.** A worker ended at any write that failed, and a start began with writes. Only sending the work could free room, and no worker lived long enough to send it.

**Fix.** A full store is treated as a slow one. The device runs from what the disk has, its writes pile up in memory, and they are tried again every second. Edits never waited for the disk before they left, and changes always did.
The worker still starts again if it could delete something that relays can supply, which includes an attachment that has just gone out, or if its writes hold chunks. A start that finds no room fences the earlier hosts out with its first write, and only if nobody has written meanwhile.
The client emits `error`, new edits stay `saving` until relays have them, and `close()` rejects if it would lose them.

The tester suggested a row of ballast to delete. Offline, the app's next edits would have used that room up too.

**Test.** "a device whose own work fills the browser opens, exports that work and sends it", in `web/tests/browser-store.test.ts`.

**Cost.** None with room. Without it, changes wait, and a device whose boards alone exceed the quota stays in that state.
"a board that does not fit holds up no other work" shows that, and is expected to fail. Deleting the board's rows would only have it fetched again. The core would have to read a board without storing it, which was not built.

## Firefox

The same tester showed that an ordinary download which did not fit stopped a device in Firefox 153, whose database did not shrink when the rows were deleted. [Storing chunks as blobs](clients-download-fills-browser-for-good.md) mends that too:
usage fell from 8.39 MB to 0.32 MB in the tester's script. The project's own tests of this run only in Chromium.
