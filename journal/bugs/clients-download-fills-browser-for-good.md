# One download that did not fit stopped a browser's device for good

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** The worker failed once a second, no edit was saved, and after a reload `open()` rejected too.

**Cause.** Each new worker was asked for the attachment again, and nothing ever dropped an unfinished download.

**Fix.** A worker that runs out of room deletes unfinished downloads before it ends, in a transaction that writes nothing. A failure of the device rejects the downloads that were waiting.

**Test.** `web/tests/saving.test.ts`: "a download that does not fit is given up".

**Cost.** Any failure of the device now rejects a waiting `attachment(id)`. Finished downloads are still kept up to 256 MiB, whatever room the browser has.
