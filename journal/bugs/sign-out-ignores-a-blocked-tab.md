# After a takeover, signOut() erased the edits of a blocked tab

A model tester left a dialog open in a tab with a disconnected provider's edits, reloaded the tab that ran the device, and signed out there. The new host knew only of tabs that had greeted it, and took the others to hold nothing.

It now lists the tabs by their locks when it starts. Until each has reported its views or gone, it counts as holding edits, for `signOut()` and `leave()` alike. The test is the last in `web/tests/full-storage.test.ts`. Those calls reject with `unsaved` after 5 s while such a tab stays blocked, even if it has no edits.
