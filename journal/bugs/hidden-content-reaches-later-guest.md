# Content that no edit has deleted reaches later guests

A model tester found two kinds. Both are fixed.

| Kind | Cause | What a fix needs |
|---|---|---|
| A shape that was deleted in the app | The app only hid it, and the same browser erased it on its next visit. A [renewal](../renewing-snapshots.md) kept it as live content. | Undo that keeps the shape on the deleter's device. Erasing when a link is made would end Undo, and miss what others have deleted. |
| The loser of two simultaneous values under one key | Yjs deletes it as it merges them. Writers count only the deletions that updates list, so no renewal becomes due. | Fixed: devices [notice a loser as they merge](../what-a-share-waits-for.md#losers). The fold already dropped it. |
