# A disconnected provider stayed writable after a removal

**Found by** a model tester of 230106d0.

**How it showed.** `writable` was true while `access` was `removed`.

**Cause.** A disconnected provider ignored what the host said of it.

**Fix.** Once its document has loaded, it follows the host whether it is connected or not.

**Test.** "after a removal no provider is writable, and one with a late edit is reset on return as a viewer" in `web/tests/documents.test.ts`.

**Cost.** None.
