# A tab that was frozen in the middle of a write kept the others out of the store

A model tester of 56be720 found it while testing the package in browsers.

**How it showed.** In 3 of 28 freezes in Chromium, the other tab's edits stayed `saving` for 60 s, or until the thaw.

**Cause.** We had assumed that a worker is frozen only between tasks, where it has no transaction open. The stalls fit a freeze inside one.

**Fix.** A page that is told that it is about to be frozen ends its worker and gives up the host's lock. In the tester's script all of 60 takeovers then succeeded, the last fifteen in 0.25 to 0.43 s.
The probes remain for browsers that give no such warning, and their test now hides the event from the package.

**Test.** "a tab that is frozen in the middle of a write holds up no other", in `web/tests/tabs.test.ts`.

**Cost.** A lone tab that is frozen starts its device again when it thaws.
