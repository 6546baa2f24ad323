# Cut from membership.md

These reasons and details left [the page](../../docs/membership.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Revocation

A group's first epoch cannot be changed, so creating a group is refused if one of its devices has been revoked meanwhile. That epoch therefore seats only the founder and its recovery key, and the user's other devices follow.
The founder asks a majority about the key just before the vote. If it has been replaced meanwhile, the founder takes its seat away before it encrypts anything.
A new device that has yet to read its directory lacks the key's package, so its edits wait until a second epoch has seated the key.
The SDK's `create_group_with` seats the first members at once, and starts again if one of their devices is revoked meanwhile.

## Handovers

Relays agree on it by Paxos, with the directory's records as their only state.

1. A device publishes its signed handover. Relays serve only the highest that they hold, and a replacement ranks above those that its device knew of.
2. They endorse a *lock* on it, or on the highest lock that they already hold. The device publishes the endorsements.
3. They endorse the *decision*. Three such endorsements confirm the handover, whenever they are published.

A replacement that would disown a device which the old key has started since gets no lock, but its maker may already have the endorsements for one. So relays endorse an *objection*, which ranks just above that replacement and hands the key to nobody.
It is locked and decided in the same way, and that *voids* the replacement for good. A later one starts afresh. The recovered device is not synced until the replacement is void, or has won and turned it down.

The lock on a recovery key takes [as many relays as an epoch](../../docs/consensus.md#when-three-relays-are-enough), so one that lies cannot get a second key decided. Three lock a link code.

## Invite links

A device tries its own Welcome, its links and its user's secrets side by side, so a link that is of no use is refused and keeps nobody out.

## Upkeep

If it joins while two relays are out of reach, it fetches those that led to its seat for that purpose.
