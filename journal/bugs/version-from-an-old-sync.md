# An automatic version rested on an old sync

**Found by** a model tester of 0.8.0, in two ways. Each left an erased board with no version to go back to.

- A laptop woke after three days and edited at once. Its outdated board became today's version, so nobody made one of the colleague's work for an hour.
- An admin added an editor to a quiet board, and then edited. The editor could not see that version, and its own device made none.

**Cause.** A board counts as synced until its device notices otherwise, and a version took its date from the clock and its audience from the last sync.

**Fix.** A clock's jump, a turn that is a minute late and a newcomer since the last sync all put the board in doubt. The copy from before the edit is then held, as it already was for want of a date, if the edit comes before a new sync has ended.

| That sync brings | After sleep | After a join |
|---|---|---|
| Nothing | The copy is today's version. | The newcomer may see it. |
| Others' edits | The copy keeps its old date, unless somebody has made a version since. The synced board is today's. | It stays hidden, since one of those edits may be a deletion from before the join. |

| Option | Against it |
|---|---|
| Treat a woken device as offline | If its first edit erases the board, the only version is empty. |
| Sync after sleep only when an edit comes | Built. Five writers who edited at once took each other's edits for missed ones, and made eight versions. |
| Sync every open board at each join | A burst of adds would ask witnesses for 2,000 devices each time. |

**Cost.** One more round of witnesses for each of a writer's open boards after sleep, and before the first version after a join. A crash in that round loses the held copy.

**Tests.** `crates/sim/tests/edits/versions/waking.rs`.
