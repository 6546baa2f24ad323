# A viewer's cached copy counted as its edit

**Found by** a model tester of 230106d0.

**How it showed.** A viewer applied its own cached copy of formatted text, and got `refused`, a `reset` and a failing `signOut()`.

**Cause.** Yjs deleted redundant format marks after the update, in a local transaction.

**Fix.** The same as for [an undone restore](undone-restore-loses-formats.md). A copy that is loaded into a typed root before the provider exists is still tidied by Yjs.
So if a viewer's catch-up adds only deletions, the host sends the page a copy of the board, and `tidying.ts` finds out whether they are marks whose loss alters no letter's formats. Those are no edit.
Ignoring every deleted mark would have been simpler, but taking a format off deletes nothing else either.
A model tester showed that a later edit can give a lost mark an effect, so the page checks again after others' edits, and emits `reset` if so. The test that begins "such a viewer is reset" shows that.

**Test.** "neither a cached copy nor a restore makes Yjs delete formats" and "a viewer may load a cached copy before it has a provider" in `web/tests/documents.test.ts`.

**Cost.** Such a viewer's page builds the board once more at each catch-up, and up to once a second while others write.

**Still open.** If such a mark has gained its effect before the copy is loaded, the document is the same, byte for byte, as one in which the viewer has taken that format off. So it is refused, and no rule could spare one without hiding the other's refusal.
`if the mark has had that effect before` is expected to fail. An app avoids it by making the provider before it loads the copy.
