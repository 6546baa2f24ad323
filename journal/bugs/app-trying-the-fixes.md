# Trying the whiteboard's fixes at random, and in Firefox

**Random users.** `random-users.test.ts` now also plays histories in which people pause in an open text, a drag, a resize or the context menu, or leave the board with a text open. Its earlier histories are as they were, without the excuse for a shape that two people deleted.

The first run found that Excalidraw throws if a text is open when its scene ends, so the binding now closes the text first. After that 24 such histories passed, on odd seeds 1 to 23 and 101 to 123. CI plays one.

**Firefox.** `gestures.test.ts`, `app.test.ts` and parts of `keeping.test.ts` were run once in Firefox 153, through Playwright's `moz-firefox` channel. They found no fault in the app.
Japanese input and a full quota were not tried, since their tests need Chromium's debugging protocol, and neither was the test of an image as 0.4 stored it. It is not in CI, because it took a changed copy of Playwright and of the harness. Each of these first looked like a fault:

| Seen | Cause |
|---|---|
| No context could be made. | Playwright sends `emulation.setMediaFeaturesOverride`, which this Firefox lacks. |
| A text never had the focus. | Only one window of a Firefox has it, so each person needs a Firefox. |
| No image was pasted. | Firefox drops the files of a made-up `ClipboardEvent`. After a reload, a click at the pointer's old place also did not tell Excalidraw where to paste. |
| Titles and names stayed empty. | React did not hear of Playwright's `fill`. Typed keys worked. |
| No download came. | Playwright reported none, but the file was on the disk. |
| Every file ended with page errors. | Firefox reports a WebSocket that fails as one. |
