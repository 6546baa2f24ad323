# Cut from group-rules.md

These reasons and details left [the page](../../docs/group-rules.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## An epoch's value

A relay that is catching up checks every certificate, but the signatures inside only in the last epoch of each page, which signs the state before it.

## Intents

An add or a new link also names the [snapshots that it follows](../../docs/snapshots.md#snapshots-and-trimming), and the roster keeps the latest for relays to read.

A revocation that relays bring counts even if the roster has revoked its signer, so a thief gains nothing by striking first.

The roster also keeps a device's committed changes until a later intent of that device shows that it has seen them.

A bad key package fails alone: the user is added, and that device can ask for a seat later.

An admin adds nobody in the epoch that promotes it.

## Allowances

A device that needs new keys may overdraw a little, so that a copy of it cannot keep it waiting. One that the recovery key has started may overdraw a little more for its seat, so that a thief cannot.

## Unusable commits

No device drops such a key, even when it is removed and added again. One that has lost its seat before it could share the key mails it to up to 32 of the users who remain, admins first, encrypted under the last key that it was given.
So that it has such a key, a backup's reset leaves the removals of users to the next epoch. The seat of a secret holds it too but cannot share it, so a member that has the secret and lacks the key follows that seat, and shares the key itself.

It rejoins with a new root secret, which it encrypts to the old standby package, so that up-to-date copies follow it and the two do not lock each other out in turn.

## Costs

Newcomers are *unmerged* at the inner keys above them, and many of those make joining slow. So from version 6 on, a commit replaces the keys above its committer once they have a few hundred.

## Versions

Every device that can reach the relays follows version 4, so relays vote for no new epoch under an older one. The exception is a group's first epoch, which a device may have made offline before its upgrade.

From version 5: A user's joining outlasts all of its devices. Under version 4: It does so for 256 epochs, and beyond them for as long as the user has always had a device that could write.

From version 5: A removal ends every invite link that the user has used. Under version 4: It ends those that the user's present seats came by.

From version 5: The roster keeps each device's last 16 committed changes, so that a backup learns their outcomes. Under version 4: It forgets those that the device has seen.

From version 5: A user who has left can join by a link that is still open. Under version 4: It needs a link that was made since.

From version 5: What the recovery key starts has wider limits, and used link codes do not count as revoked devices. Under version 4: A user with 128 seats gets no more by itself.

## Stale changes

A device's own earlier changes do not count. One that has skipped too far to check refuses these changes.

## The agreed date

Unless three of them agree, the other relays get a second to answer too.

## A device's secrets

Until a device's first rotation in a group, whoever once stole its store can read along.

## History

A purge makes a *page* of up to 2,048 boards, which names the page before it and is kept like a chapter. The roster holds only the newest page's hash and a count.

## Checkpoints

A committer makes one at intervals, more rarely in a large or old group. It rotates its own keys, and seats each other device from its standby package, or from a published key package if it has never rotated.

The group has one device, whose backups must be able to follow every epoch.

## Probation

If the Welcome's committer has a seat in the device's last roster, an earlier key will do, since a reset may have skipped the last. Such a device's signature also does for a Welcome that gives no key, as to a backup.

Otherwise the device follows the roster and asks to rejoin, and its edits wait. It uses no later key, and makes no link to an earlier one, even in a reset. Members of any release end that by giving it a key and sharing those that were skipped.

## Limits

The roster keeps an entry for every device that was revoked, lost the right to write, or lost its seat after making a change.

One-time key packages can be used twice, since relays do not agree on who took which.

No two leaves may share a key, and a member can copy a published one. So a device that asks for a seat brings a key package that it has never published.
