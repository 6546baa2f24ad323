# No reset or rejoin undoes a key rotation

## The problem

A rotation shuts out a thief who holds an older store and only listens. But resets and rejoins seated devices from their last-resort packages, which never change, and
key links then lead from the new key to all older ones. After five rotations a thief held none of five epochs. After any viewer's reset it held all five.

Checkpoints already seated a device from the standby package of its last rotation. Using that for resets and rejoins leaves two holes.

- The resetter's new MLS group derived from its device key alone, so that its copies could follow.
- A backup from before the rotation cannot open the standby, and must still get back in. It is the same bytes as the thief's store.

## Options for the backup

Only the last was built. The first and second are the behaviour of 0.3.0 and 0.1.0.

| It rejoins with | The thief | Its running twin |
|---|---|---|
| The last-resort package | Reads everything | Follows |
| Fresh random keys | Stays out | Is locked out, rejoins, and locks the backup out in turn. [That duel](copied-devices.md) failed 507 of 100,000 seeds. |
| A new device of its own | Stays out | Follows, but every restore needs a member to seat it, and leaves a dead seat. |
| **Fresh keys, with their root sealed to the standby that they replace** | Stays out | Opens the root, and follows |

Each such rejoin adds one copy to those that hold the root, and takes none away, so there is no duel. The intent names the standby that it replaces. If another has
come first it is refused, since it would hand the new root to those whom that one shut out, and the device makes it again.

A reset now has a path, which is made from the root. The new group's first secret may be known to the thief, but the epoch's is not.

## Who has rotated

The tree shows that a leaf was replaced, but a committer's path replaces its leaf too, with secrets that the device key gives. Our first plan treated every such
seat as rotated, as checkpoints do. A reset would then leave out the founder of most young groups, and if the resetter saved an edit and was lost, nobody could read it.
So the roster says it, and only in a group's first epoch under version 3 is the tree consulted. A device in doubt then is left out of resets until it rotates or rejoins.

## What is left

- Each copy that is left behind now needs a rejoin of its own, where one served them all. At 2a058ba, seeds 19036, 23282 and 23748 of 40,000 did not come to rest within 60 s. Each had three running copies of
  one device that rotated in turn. In two, that appears to have spent the user's allowance of changes. In the third, 25 outdated rejoins waited, which copies do not commit for each other.
  [The main cause was another](copies-that-reset-in-turn.md).
- A device that is removed and added again started from a published package. The roster has since kept its standby, [also for a pardon](bugs/pardon-undoes-a-rotation.md).
- Until a group has one epoch under version 3, relays must accept one under version 2, since it may have been chosen before the upgrade. A member with changed code can make that a reset.
  Such a member could as well hand the thief its keys.

## The standby's size

The aim was to keep only its hash in the roster. Measured with `cargo bench -p tessellate-group`, a burst among 2,000 with 100 rotations, three runs each side by side on a loaded machine:

| In the roster | Bytes a device | Body | Welcome | A member follows, ms |
|---|---|---|---|---|
| The whole package, as in 0.3.0 | 453 | 310 KB, by arithmetic | 810 KB, by arithmetic | |
| **Two keys and two signatures** | 196 | 285 KB | 785 KB | 15.9, 18.1, 24.4 |
| [Only its hash](standby-size/hash-only.patch) | 33 | 285 KB | 768 KB | 21.9, 23.3, 24.1 |

The hash saves nothing in the commit, which all 2,000 get, because the intent must still carry the package. And a member who joined later could neither reset nor make a checkpoint without
a new store of packages at relays. All the rest of a package follows from its seat, so it is left out and put back on use. Rosters now share standbys in place of copying them.
