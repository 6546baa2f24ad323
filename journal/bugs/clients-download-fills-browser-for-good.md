# One download that did not fit stopped a browser's device for good

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** The worker failed once a second, no edit was saved, and after a reload `open()` rejected too.

**Cause.** Each new worker was asked for the attachment again, and nothing ever dropped an unfinished download.

**Fix.** A worker that runs out of room deletes unfinished downloads, and the attachments that relays can supply again, before it ends, in a transaction that writes nothing. A failure of the device rejects the downloads that were waiting.

**Test.** `web/tests/browser-store.test.ts`: "a download that does not fit is given up", and the same of a compressible one.

**Cost.** Any failure of the device now rejects a waiting `attachment(id)`. Each chunk of 4 KiB or more is a file of its own.

## Deleting made it worse

The first fix passed in a private window, whose IndexedDB is in memory, and failed in a real profile. We filled a quota of 20 MB in Chromium 156 with values of 63 KB, and deleted them:

| Stored as | Filling, in two runs | Usage after deleting | A write afterwards |
|---|---|---|---|
| The bytes | 0.68 and 0.75 s | 39 to 55 MB | Refused for the 16 s that we tried, also after reopening |
| A `Blob` | Not timed | 0.3 MB | Stored |
| A view of a buffer of 64 KiB | 1.6 and 1.2 s | 0.3 MB | Stored |

Chromium keeps large values in files of their own, and frees those at once. So at first full chunks were padded to that size, with random bytes: padded with zeros they were compressed, and the script still failed. A `Blob` needs no padding, but Safari's private windows are reported not to store one, and we cannot test Safari.

## Padding was not enough

Chromium compresses a value before it decides where to keep it, so a download that compressed well still filled the browser for good. The chunks of attachments under 768 KiB were not padded either.
Chunks are now stored as `Blob`s, which also saves the third of their room that padding took. A worker whose browser refuses a transaction with blobs repeats it with bytes, and keeps to those.
"attachments are stored in a browser that refuses blobs" tests that with a `put` that throws. Rows of either kind are read.
