# After a deployment, signing out erased nothing

A model tester of 56be720 found it while testing the whiteboard app.

**How it showed.** A tab that had been open through a deployment showed the welcome screen after "Sign out". The next person to type a name got the last user's boards.

**Cause.** Erasing stopped every client first, and then started a new worker, whose script was no longer on the server. It failed in the same way in a [browser with no room](browser-full-storage-never-drains.md), because it began with a write.

**Fix.** In a browser the page empties the database itself, with deletions alone.

**Test.** "signing out needs no room, and no script that a deployment may have removed", in `web/tests/browser-store.test.ts`.

**Cost.** The page's bundle now has the library `idb` too.
