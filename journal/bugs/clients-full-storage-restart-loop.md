# With storage full, the app restarted the device every 2 s and sent nothing

**Found by** a model tester of the app, in Chromium and Firefox.

**How it showed.** A user pasted more pictures offline than fit. Back online, nothing reached the others, not even the notes. A reload ended the loop and lost the pictures that had not fitted.

**Cause.** An attachment that does not fit ends the device's worker, so that it holds up no edit. The app tried each picture again after 2 s, and so ended each new worker before it had connected. Only sending could have made room.

**Fix.** The wait doubles with each failure, up to a minute. In the tester's script the notes and all eight pictures then arrive, the last after 70 s.
The app also said "Saved" over pictures whose download had failed once. It now says "Loading images…" unless the attachment has been removed, which has no test of its own.

**Test.** "pictures that do not fit in the storage keep no other work from going out", in `web/tests/keeping.test.ts`, which failed before the fix.
