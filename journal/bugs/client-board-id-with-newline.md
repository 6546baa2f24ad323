# A board id with a line break half worked

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** The board synced, but `access` stayed `joining`, and refused edits were called `saved`.

**Cause.** The core trimmed the id and the worker did not, so the core's events found no board.

**Fix.** `client.board()` spells the id as the core does. The state no longer rests on events at all, but on the core's count of [refused work](client-export-after-refusal-is-empty.md#the-rule). A malformed id makes the state `refused`, where `whenSaved()` used to wait for ever.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "a board’s id may have white space and capitals".

**Cost.** Nothing that we could measure.
