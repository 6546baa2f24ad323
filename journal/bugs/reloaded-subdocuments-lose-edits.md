# Reloading a subdocument lost edits that were called saved

**Found by** a model tester, in Node.js on real relays.

| Steps | What happened |
|---|---|
| Edit a subdocument after `disconnect()`, unload it, load it and connect | The edit was lost, and `whenSaved()` resolved. |
| Edit a nested subdocument, and unload its parent before that has a provider | The same. |
| Edit a nested subdocument offline, and reload its parent | The state was `saved` while the edit was only on the device. |
| Unload a subdocument with a refused edit, and discard that | The state was `saving` for ever. |
| Put a subdocument with `autoLoad` inside itself | A provider was made for each level without end, 78 in three seconds. |

**Cause.** Providers formed a tree, and a new provider for a guid was taken to answer for the old one. It knew nothing of the old one's children, or of edits that the old one had never sent.

**Fix.** The outermost provider watches every depth, and owns all the others. One that is unloaded with unsent edits lives until `connect()`.
One that is destroyed follows its board until that is saved, also through a refusal. A subdocument inside itself does not load by itself.

**Tests.** Those that use `workspace()` in `web/tests/spaces.test.ts`.

**Still open.** A deleted subdocument's board stays at relays with all its content, since no board can be deleted by itself. Emptying it would be wrong, because Yjs moves a subdocument by deleting it and inserting its guid elsewhere.
