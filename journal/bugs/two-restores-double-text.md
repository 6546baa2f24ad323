# Two restores at once double text

**Fixed** by [turns](../restoring-in-turn.md), but for a restore that is offline or cut off. The developers found it.

**How it shows.** "Launch" is shortened to "Lau", and two members restore the earlier version at once. The board reads "Launchnchnch".

**Cause.** Each restore inserts its own copies, under a random client id.

**Failed attempt.** We [gave equal restores the same ids](../restoring-inside-editors.md#two-restores-at-once). A model tester showed that one member's undo then erased the other's saved work, and that different words could share an id. We undid it.

**A second attempt** had providers drop doubled copies. It [lost words, and was undone](../restores-that-name-their-originals.md#what-a-tester-broke). A model tester showed that BlockNote deletes a block whose nested types are doubled.

**Tests.** `web/tests/restoring-in-turn.test.ts`. `a restore that is cut off as it is made doubles no text` is expected to fail.

**A third idea, not built.** The [places of two copies](undo-doubles-anothers-restore.md) can prove that neither restore knew the other, which rules out the fault of the second attempt. But someone who sees the double offline and deletes one copy by hand can cross a provider that drops the other, and then both are gone. Any fix that deletes has that race, so it takes restores that are put in an order.
