# With full storage, `space.flush()` waits for room

A model tester filled Chromium's storage, and made an edit as a viewer, or on a disconnected provider. `space.flush()` neither resolved nor rejected in 30 s. With room it rejects with `refused-work` or `unsaved`, and release 0.8 rejected with `store-failed`.

The call now accepts work that relays have saved in place of work that is on disk. From reading the code, `Tab.flush` then waits for either, and relays never save these edits.

This is open, and has no test. No fix has been tried. Nothing is lost.
