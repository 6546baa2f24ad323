# `signOut()` after `process.chdir` erased another device

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** With a relative name, it kept this device and erased one of that name in the new directory.

**Cause.** It resolved the name a second time.

**Fix.** The tab keeps the location that it opened, and `signOut()` erases that.

**Test.** `web/tests/node-store.test.ts`: "signOut() erases its own folder".

**Cost.** Nothing that we could measure.
