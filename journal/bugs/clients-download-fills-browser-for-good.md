# One download that did not fit stopped a browser's device for good

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** The worker failed once a second, no edit was saved, and after a reload `open()` rejected too.

**Cause.** Each new worker was asked for the attachment again, and nothing ever dropped an unfinished download.

**Fix.** A worker that runs out of room deletes unfinished downloads, and the attachments that relays can supply again, before it ends, in a transaction that writes nothing. A failure of the device rejects the downloads that were waiting.

**Test.** `web/tests/saving.test.ts`: "a download that does not fit is given up".

**Cost.** Any failure of the device now rejects a waiting `attachment(id)`. Full chunks take a third more room in a browser, and about twice as long to write.

## Deleting made it worse

The first fix passed in a private window, whose IndexedDB is in memory, and failed in a real profile. We filled a quota of 20 MB in Chromium 156 with values of 63 KB, and deleted them:

| Stored as | Filling, in two runs | Usage after deleting | A write afterwards |
|---|---|---|---|
| The bytes | 0.68 and 0.75 s | 39 to 55 MB | Refused for the 16 s that we tried, also after reopening |
| A `Blob` | Not timed | 0.3 MB | Stored |
| A view of a buffer of 64 KiB | 1.6 and 1.2 s | 0.3 MB | Stored |

Chromium keeps large values in files of their own, and frees those at once. So full chunks are padded to that size, with random bytes: padded with zeros they were compressed, and the script still failed. A `Blob` needs no padding, but Safari's private windows are reported not to store one, and we cannot test Safari.

## Still open

Chromium compresses a value before it decides where to keep it. So a download that compresses well still fills the browser for good, which "a compressible download that does not fit" shows as expected to fail.
Storing chunks as `Blob`s would mend it. The chunks of attachments under 768 KiB are not padded either.
