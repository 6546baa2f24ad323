# `open({ recoveryKey: null })` failed another tab's worker

A model tester of 6dba9c2 noted it as a lead while testing the clients.

**How it showed.** With a device open already, the call threw and the worker started again.

**Cause.** The tab sent `null` as its secret, and the worker passed that to the core as text.

**Fix.** A missing secret is sent as none.

**Test.** `web/tests/saving.test.ts`: "a null secret is no secret".

**Cost.** Nothing that we could measure.
