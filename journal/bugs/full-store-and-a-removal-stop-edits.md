# With full storage, a removal stopped every later edit

**Found by** a model tester, in Chromium.

**Cause.** Edits go out while the store is full, but a change waited until it was stored, and edits waited for the removal. They were then lost with the tab.

**Fix.** Once work has waited 2 s for a removal that the store has not synced, that group's intents and commits go out without the store. So do the user's records for a revocation. Refusing the removal would have left someone in whom an admin wants out, and letting the edits go would have shown them to that user.

**Cost.** If the tab closes before there is room, the device is like one that was restored from a backup.

**Test.** `a_full_store_holds_up_neither_a_removal_nor_the_edits_behind_it`.
