# A restore ran again after a takeover

**Found by** a model tester of 230106d0.

**How it showed.** The tab that ran the device closed after a restore had shown, and before the call had resolved. The next host restored again, which deleted a note that had been typed since.

**Cause.** The call did not go through `once`. That alone would not have been enough: a page could see the edit before the note of the call was on disk, and give it to the next host.

**Fix.** Restoring, clearing and discarding go through `once`. While any such note is on its way to the disk, the host holds back updates for pages. `provider.restoreVersion` gets its update only once the attachments that it brings back are stored.
A full disk ends both waits, since pages would otherwise see no more edits.

**Test.** "a restore that a document has shown is not made again by the next host" in `web/tests/tabs.test.ts`.

**Cost.** In a browser, updates that arrive during such a call show one disk write later.
