# A killed Node.js process lost an edit that it had shown

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A reader was killed just after its document showed an edit. Its store lacked the edit, for good if it was then removed.

**Cause.** The worker posted updates while their batch was only queued.

**Fix.** In Node.js, a message with updates waits until they are stored, and later messages wait behind it.

**Test.** `web/tests/node-store.test.ts`: "a process that is killed keeps every edit that it has shown".

**Cost.** In Node.js another member's edit is shown one synced write later. Browsers are unchanged.
