# Deleting an account

**The problem.** A user could not end its account, and relays kept its directory and inbox for ever. [The manual](../docs/membership.md#deleting-an-account) says what was built. The options were weighed by reading.

## What ends a user

| Option | Why not |
|---|---|
| A record that the recovery key signs | A relay that has missed the key's replacement would obey the old key, and erase a living user. |
| A handover of the key to nobody | It disowns every seat, and so would make the user's leaves lapse. The user would stay in each roster with no device. |
| A new rule by which relays take the user out of groups | Groups on version 5 could not follow it, and a last admin's group would be left with none. |
| **Ordinary leaves, and then a revocation of a name that no key has** | Chosen. Relays confirm it as they do any revocation, and only while its signer is the current key. Rosters need no new rule. |

## Erasing a log that is repaired

A relay that erased the proof with the directory could not pass it on, and one that was away would keep the user. Trimming up to the proof would need a new kind of cut.
So the proof is copied to the directory of an id that has no key and lies in the same shard. Repair, moves and refills carry that unchanged, and a node erases the user when it stores the proof there.
The copy is made by the round that carries revocations 20 s later. That round already outlasts restarts, and has had the signatures checked off the main thread.

[Its figures](detaching-boards.md#figures) are beside those of detaching.

## Wrong guesses

- The device waited for every group that it had an invitation to, and a restart reads the invitations of groups that it is in too. Seven of the first sixteen seeds hung.
- An outbox took `Gone` for a passing refusal of mail, so an invitation to an ended user would have been sent for ever. Two relays now end it.

## What is left

- An add that crosses the deletion, and a deleted group that is brought back, list a user who has no device.
- A relay's usage rows and its blocklist may still name the user.
