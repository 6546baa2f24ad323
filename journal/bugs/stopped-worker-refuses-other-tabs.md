# A worker that was being ended refused other tabs' requests

**Found by** a model tester, on the real programs, in 8 of 10 freezes of a busy tab that got no warning.

**How it showed.** Other tabs got errors about "recursive use of an object". A provider that was opened meanwhile stayed `refused`, although its edits were saved.

**Cause.** We infer that Chromium pauses the worker inside the core, and runs waiting messages on top of that call when the worker is ended. The host took wasm-bindgen's error for a bad request, and answered.

**Fix.** That error ends the worker as a trap does, so the next host gets the request.

**Test.** `a provider is not refused by a worker that is stopped inside the core`.
