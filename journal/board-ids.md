# A board's id is its group's and a key

**The problem.** A group had exactly one board, so `GroupId` named both. To give a team's boards one group, every use had to say which it meant: about 285 uses of the two topics, and 235 parameters.
Four releases had also signed, hashed and stored that id, in records, fences, endorsements, pledges' rows and every key on disk.

## The encoding

| Option | Cost | Outcome |
|---|---|---|
| New variants of `Topic` for further boards, and new signed forms of fences and endorsements | A second form of every signed statement and stored row that names a board, each with a rule that the old form counts only for the first board | The first plan |
| A group and an optional key | One more byte in every row and signature, so a migration of signed history, which cannot be done | Never built |
| One byte string: the group's 32 bytes, followed by 16 unless the key is zero | None for first boards | Chosen |

Ids were already written behind their length, which we noticed only when adding up the 45 bytes of a record's prefix. So a first board's id has exactly its group's bytes, and a further board's has a length that no group's has.
A fence or an endorsement then binds its board with no new form, and an earlier release cannot mistake a further board for the first. The long form with a zero key is refused, or one board would have two names and its records two digests.

Keys on disk have no length byte. A further board fills the 16 bytes that a board's key had spare, and its blobs get a lane of their own with 65-byte keys. The lane fixes the length, so no key begins with another.
Rows of usage that were `group + "passing" + blob` could not simply gain the key after the group: whoever makes a board chooses its key, and could choose one that begins with "passing". Theirs follow the whole topic key.

## What the cores see

There is no conversion from a group to a board but `first_board()`, so the compiler found every use. `Topic::of_group` marks those that concern the whole group and today ride on the first board: epochs, eviction and the cache of members.
A relay's `GroupState` holds standing, access and quota. It stays inside that topic's cache entry, because a map of its own would cost every edit a second lookup.

The Rust SDK keeps an `Event` of its own with a `group` field. Renaming the field would have broken every program that matches on it, for no gain.

## How we know that nothing changed

We compared the whole traces of twelve seeds before and after. Five were equal line for line, and one more but for the order of a map in a debugging line. The other six drew different delays from some point on.
The cause was in the store: it counts `size_of::<Topic>()` towards the size at which it flushes, and a topic has grown from 49 to 65 bytes. With that one size put back, all twelve were equal.

## What was still tied to the first board

Relays refused further boards, from devices and from peers, until these were [done](spaces-on-devices.md):

- A relay evicts listeners, raises fences and refreshes the standing only at `Topic::of_group`. Other cached topics have a copy of the standing from when they were loaded.
- Deleting a group erases only its first board's snapshots and rows of usage.
- A device ends streams, reseals and clears only for the first board. `Context::sending` is by group, and is cleared when one board is saved.
- `Salvage`, the SDK and the simulator's checks name boards by their groups.

`git grep 'first_board()\|of_group('` lists the places.

## A review

A model reviewer followed a 48-byte id through each message, by reading, and found no way to have a relay store or serve such a board's records, and no panic.
An owner refuses every request of a device before it looks at its kind. For peers the topic counts as gone, so it is neither copied, pulled nor pledged.
No test covers either refusal. A relay does sign an empty witness of such a board if a peer asks.

Devices have no such guard. A lying relay can name a further board in `SnapshotWanted`, and a writer then opens it in the background and can store rows for it, which stay until the group is cleared.
The npm package parses an id of 96 digits, where release 0.5.0 called it malformed, and takes edits that no relay will save. The command line and the Rust SDK take only groups' ids.
