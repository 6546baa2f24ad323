# Should an unsynced `board set` yield?

[A later decision](a-set-is-an-ordinary-edit.md) has ended dated clients, and lets two relays save a postponed edit.

**Yes, by a comparison, and not by its Yjs client.** [The last section](#the-rule-that-stands) has that rule. Those before it describe an attempt with low clients, which was [taken back](#why-it-was-taken-back) before any release and is in [a patch](an-unsynced-set-yields.patch).

**The problem.** Release 0.7 let an offline `board set` [beat every value that it had not read](bugs/offline-set-loses-to-an-older-value.md), by a Yjs client that began with the date. So an offline `set` and `unset` deleted another member's later saved value in 10 keys of 10, and a fast clock outranked later edits.
Dated clients, contests, postponed edits and their markers took 553 lines in four files of the core and the SDK, and more in the outbox. Only the command line used them.

**What we saw.** Offline, a device cannot tell an older unread value from a later one. Only clocks could, and every attempt to mend a clock had made things worse. One of the two must be given up, and the saved value is the one with a promise.

**The rule.** An edit replaces what its device has read, and yields to any other value. Yjs keeps the higher client's of two values that had not seen each other, so the rule is only a choice of client:

| The device | Its client |
|---|---|
| Has synced | An ordinary one, from 2^22, as in apps |
| Has read one or two relays | From 2^21 |
| Has read none | Below that |
| Has read a former writer's value of the key, and cannot merge it without a majority | From 2^52, since it may not build on that value |

The edit enters the outbox at once, even before the device has joined. So a backup repeats the same Yjs ids and does no harm, and a refusal is like any other. Markers, contests and dated clients are gone.
We first overlooked that the outbox lets a stranger's edits go out if it is added later. An old test showed that, and a command now makes such a refusal final.

A command that is still running when two relays save its edit reads them, and repeats the edit if it has lost. It must not repeat over someone who had seen it. A *probe* tells the two apart: the same edit by the next client, which is never sent. It lands just after the edit and all that follows that, so it wins unless an unread value does.

| Option | Outcome |
|---|---|
| Ordinary clients, as in an app | The deleted value still wins half the time. |
| Postpone every offline edit, and make it on the synced board | [Built before](bugs/offline-set-is-postponed.patch). It erases values that its user never saw, and only a command on that board can send it. |
| The same, but only if the key still has the value that was seen | Two offline edits would be ordered too. But beside one relay an edit must be passed on at once, so both ways would be needed. It is kept for a former member, which may not use the outbox. |
| Win beside two relays, and yield only offline | A `set` and `unset` on the small side of a partition still delete the large side's later value. |

**Costs.**

- An offline `set` of a key that another member has set since the device last read the board has no effect. The command says so when it exits with 3.
- A model tester showed that it also loses to an unread value that has been deleted, so the key stays empty and nothing reports that. The next synced command could repeat the edit then, which is not built.
- Of two edits that were both made offline, either may win, and that may be a deleted value.
- Two unsynced edits whose devices have not seen each other's share a client once in two million pairs, and one of them is then lost. There is no more room below the ids of apps.
- A removed backup from before its device had joined calls its edits refused, even if its original has saved them. Markers used to tell it.

**What earlier releases left.** Their postponed edits are still made once, on the synced board, over whatever it holds. That code is in the command line now, and the core only stores and counts the rows.

## Why it was taken back

| | The rule of 0.7 | Yielding |
|---|---|---|
| An unread value | Is replaced by the edit that arrives later, and deleted if an offline `unset` follows | Stays |
| An unread value that was deleted | The edit counts | The edit vanishes in silence. For a newcomer, that is every key that was ever unset. |
| A postponed edit of 0.7, and a later offline one | The later counts | Both can vanish |
| Two unsynced edits of different keys | Both count | One is lost in two million pairs, although it was saved |
| Scripts that were written for 0.7 | Work | Must change |

Both rules lose something. The old one does so only where its user has named that key to be replaced or deleted. The new one lost edits that nothing had replaced.

A row that the next sync checks could repeat or report a vanished edit. But nothing mends the shared clients: to yield, a client must lie below every app's, and those begin at 2^22.
Our wrong guess was that rank could stand in for a comparison. Yjs ranks a deleted value like a live one.

## The rule that stands

A `set` that can read no relay stays outside the document, with the id of the value that its device saw. A later command makes it on the synced board if the key is empty, or has that value or the wanted one. Otherwise it names the key and keeps the value as refused. No clock takes part.
An offline `unset` is an ordinary deletion of the value that was seen, and cancels a waiting `set`. Devices that had yet to join already postponed their edits, so the rows, the marks for backups and the refusals were there.

| Case | 0.7 | Low clients | Compared |
|---|---|---|---|
| An unread value | Erased | Stays, and the edit vanishes | Stays, and the edit is kept and reported |
| An unread value that was deleted | The edit counts | The edit vanishes | The edit counts |
| `set` and `unset` beside a later value | Erased | Stays | Stays |
| Two offline edits | The faster clock wins | Either wins | The first to sync wins, and the other is kept |
| A postponed edit of 0.7, and a later offline one | The later counts | Both can vanish | The later counts |

Postponing had been [built and left out](bugs/offline-set-is-postponed.patch) once. These had to come with it.

| Trap | Answer |
|---|---|
| Beside two stale relays the comparison passes, and so does a backup's | A postponed edit waits for a majority. That also removed the code which made it without one. |
| An offline `set` over a secret and an offline add: the add went first, and the newcomer read the secret | Adds and links wait for the group's postponed edits. |
| Only a command on that board sent it, and other commands failed or waited half their time for it | Every command sends them in the background. |
| `show`, `watch` and both kinds of `export --yjs` lacked it | They apply the rows. |

We also weighed low clients with a row that the next sync checks. It fails on rank again: once one offline edit is saved, every later value of that key inherits its low rank, and a second offline `set` and `unset` erases them half the time.

**Costs.** An offline edit is not saved beside two relays, where 0.7 saved it. A script that sets a key offline, which another has changed, now has to set it again. Each such edit leaves a mark of about 40 bytes in the board.

### What is left

A `set` beside one or two relays goes out at once, since two must save it. It keeps its dated client, and so replaces what only the other three hold. Then both values are saved and one has to go, but an `unset` after it leaves neither.
So dated clients and contests stay, and the code is no shorter. Ordinary clients would remove them, but a `set` that exits with 0 would then lose to an older or deleted value half the time.
