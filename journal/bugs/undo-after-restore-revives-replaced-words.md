# Undo after a restore brought back replaced words

**Found by** a model tester, before the release. Bob deletes "Friday", Ann restores it and makes it "Monday", and Bob's Undo gave "FridayMonday".

**Cause.** A deletion of a restore's copy did not stand against an Undo's copy of the original. Making every such deletion stand would lose the words of a user who undoes a restore and then the deletion before it.

**Fix.** A page now tells its user's own deletions from those that a restore made, or its Undo or Redo. Only the first kind stands, and it is traced through a restore's copies. As with any two deletions of the same words, they show until Ann's browser is back.

**Tests.** `Undo leaves out restored words that another has replaced`, and `but brings them back once that, or the restore itself, is undone`.
