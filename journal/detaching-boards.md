# Detaching a board

**The problem.** A model tester shared one board of a space with a guest by copying it to a new group. Attachments and versions stayed behind, and a colleague went on saving to the old board.
[The manual](../docs/spaces.md#detaching-a-board) says what was built. The options were weighed by reading.

## What becomes of the old board

| Option | Why not |
|---|---|
| Copy it, and purge it | An edit that is saved between the copy and the purge is lost. And an admin could purge an owned board by calling that a detach, since nobody can check the copy. |
| Relays freeze it, and then it is copied | Two relays that have yet to hear still save an edit, so this needs fences as a removal does, and a check on every edit's path. |
| Relays move the records | They are sealed with the space's keys, which a guest must not get. |
| **It stays in the trash, and each writer's device brings over what the new one lacks** | Chosen. Relays are unchanged. The price is that the old copy stays readable until someone purges it. |

Yjs updates merge, and a blob's id does not depend on its board or on who sends it. So one *pass* serves the first copy, a colleague's offline edits, a repeated call and a restart, and no progress is stored but the new board itself.
A version's blob begins with an epoch of its group, so it is uploaded under a new blob and keeps its id and tick. Keeping the blob would have opened it to guests, since a new group's epochs are small.

## Where the move is written

In the index any editor could erase it, and so keep a removal from reaching the new group. Every removal in a space would also have had to sync the index first. So it is in the roster, at about 55 bytes a move, which is why a space has at most 1,000.

The space names the group last, so a device that is lost halfway leaves the board where it was. That intent carries a hash of the space's members. A removal that commits first knows of no new group, so it must make the detach try again.

## Following

| Option | Why not |
|---|---|
| Colleagues join by a link in the index, and relays carry removals | A new kind of proof that one group's rules check against another's roster, and a link to replace at each removal. The remover would still have to wait for a member of each group. |
| Every admin's device compares the two rosters | It cannot tell a guest from a former colleague, and one that was long away would undo later changes. |
| **The device that changes the space changes the followers, as part of that change** | Chosen. Admins are admins in both, so nobody else need be online. |

## Wrong guesses

- The first version believed the space alone. An admin with changed code could then name a colleague's private group, and that colleague's device would have added the space's next hire to it. The new group now names the board too, before it has members.
- A colleague's device took edits while it was still looking for its seat in a private board's group, so the command line's first `board set` succeeded. It now does so only if it is sure to inherit the right.

## What is left

- Subdocuments are boards whose keys derive from their group, so a board that has any is refused.
- Other admins' devices now [finish departures and joins by link](bugs/followers-lag-their-space.md#nobody-finished-what-one-device-had-left), but only once one is online.
- A move cannot be taken back. An admin with changed code can make an owned board read-only that way, and the owner must export it.

## Figures

The npm package in Node.js and five local nodes, built without LTO, on a machine with a load of 300. Each is one run of [the script](detaching-boards.mts), in a space of four users.

| Job | 10 boards | 10,000 boards |
|---|---|---|
| Detach with `inherit`, a file of 1 MB and a version | 1.06 s | 3.26 s |
| Detach an empty board with `inherit` | 0.90 s | 0.95 s |
| The same without | 0.36 s | 0.69 s |
| Remove a user, with no follower | 0.27 s | 0.33 s |
| Remove a user, with two | 0.25 s | 0.36 s |
| Purge one board as the owner | 0.06 s | 0.55 s |
| Delete an editor's account, which has not opened the list | 0.20 s | 0.32 s |

An edit of a further board looks its group up in a table of moves twice, and one of a first board not at all. That was not timed.
