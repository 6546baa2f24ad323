# Two calls on one device restored a version twice

A model tester found it in Node.js. Two calls of `restoreVersion` at once, as a double click makes, gave "hello hello world".

**Cause.** The package prepared the restoring update in one step and applied it in a later one. Both calls prepared theirs from the same state.

**Fix.** The board's call does both in one step, as the SDK does. A provider's calls take turns.

**Test.** "two calls at once on one device restore a version only once" in `web/tests/versions.test.ts`.
