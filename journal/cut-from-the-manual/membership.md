# Cut from membership.md

These reasons and details left [the page](../../docs/membership.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Revocation

A group's first epoch cannot be changed, so creating a group is refused if one of its devices has been revoked meanwhile. That epoch therefore seats only the founder and its recovery key, and the user's other devices follow.
The founder asks a majority about the key just before the vote. If it has been replaced meanwhile, the founder takes its seat away before it encrypts anything.
A new device that has yet to read its directory lacks the key's package, so its edits wait until a second epoch has seated the key.
The SDK's `create_group_with` seats the first members at once, and starts again if one of their devices is revoked meanwhile.

If a device is revoked twice, only those that both revocations spare stay. If another revocation covers a device that was named to be kept, the call revokes the lost device all the same, and then fails and names the other. Any failure of a revocation that holds says that the device is revoked.

The revoker may be lost too, or have no seat in some group. So each relay also leaves an intent in every group where a seat remains, at once for a confirmed revocation and after 20 s for any other.

Relays take a revocation even from a user who has no quota left, so a thief cannot block it. A device whose revocation is confirmed cannot revoke its revoker, in the directory or in a group. If two revoke each other before that, both are revoked, and both lose their seats once relays have waited 20 s for a confirmation.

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

A link changes no member's role, so it is refused if it offers a member a higher one.

**A limit on uses.** Only so many users join by the link, however they race. The next epoch that a member commits after the last join then ends it.

## Upkeep

If it joins while two relays are out of reach, it fetches those that led to its seat for that purpose.

It publishes again the key packages, revocations and recovery key that relays have lost, as after all five were restored from backups.

## Changes

Once relays hold the request, it no longer needs the device. That device's later changes in the group wait for its outcome, and hold up no sync.

## Link codes

If two race for a code, one gets it. A code that relays refuse, as for the user's quota, or for which a group has no room, is listed as a refused change.

## The recovery key

A device that was revoked only because it lies between a pardoned one and a device that the thief kept comes back too.

The revoker asks a majority which those are, and revokes them again first.

Giving the key to a device that is already a member lets it fetch any keys that a backup's reset has skipped.

The device first uses the old key's seats to join the groups that it is not in, and to fetch the keys that it lacks. It also keeps every device that a majority knows of, so it waits for their list.

The replacement is refused if the old key starts another device or another replacement before relays hold its lock, and waits while an earlier one is being voided. It never disowns a device whose recovery has ended.

A device that has read its directory refuses a new key whose replacement has not happened, and a change that this key signs is always refused. The key may yet become the current one if the replacing device comes back before the old key has recovered another.

## Signing in

If that seat could not be given, the outcome lists the user as left out, and the user's devices and the group's admins try again.

If 0.7 adds a user later, that takes an admin's next sync, or ten minutes. In a group with 1,000 seats that also takes version 6 of the rules.

Another length, text or a plain pattern is refused as `invalid`, and the wrong secret as `wrong-key`.

## Deleting an account

A group that adds the user meanwhile, or is deleted now and brought back later, lists the user until an admin removes it.

## When something goes wrong

**It hears of a newer epoch that its relay does not deliver.** It stops sending and tries two other relays. Such news has no proof, so it goes on if they lack the epoch too.

**It was away so long that relays have dropped the epochs that it missed.** The roster tells it which of its changes were committed. The outcome is reported as unknown only if a copy of the device has gone on meanwhile, or if older rules decided the change. Such a change is not made again. An add that it had not yet sent is refused if someone may have taken it back.

## Limits

**Seats in a group.** 10,000, or 5,000 before version 6. The last 500 are for admins to give. Long chains of devices leave room for fewer, since a Welcome holds 7 MiB.

**Invitations that have not led to a seat.** Each is followed up for 30 days. Beyond 12,000 they take turns, 6,000 every ten minutes.
