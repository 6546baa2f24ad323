# Two restores at once double text

**Partly open.** The developers found it, and the manual names it.

**How it shows.** "Launch" is shortened to "Lau", and two members restore the earlier version at once. The board reads "Launchnchnch".

**Cause.** Each restore inserts its own copies, under a random client id.

**Failed attempt.** We [gave equal restores the same ids](../restoring-inside-editors.md#two-restores-at-once). A model tester showed that one member's undo then erased the other's saved work, and that different words could share an id. We undid it.

**Fix.** [Each copy names its original](../restores-that-name-their-originals.md), and a synced provider drops all but one copy of a letter or plain value.

**Still open.** Nested types stay doubled. To drop one would erase what its restorer has typed into it offline, as the failed attempt did. A model tester showed that BlockNote then deletes the whole block, which the version still has.

**Tests.** `two restores at once bring text back once`, and `two restores at once bring a nested type back once`, which is expected to fail.
