# Cut from group-rules.md

These reasons and details left [the page](../../docs/group-rules.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## An epoch's value

A relay that is catching up checks every certificate, but the signatures inside only in the last epoch of each page, which signs the state before it.

## Intents

An add or a new link also names the [snapshots that it follows](../../docs/snapshots.md#snapshots-and-trimming), and the roster keeps the latest for relays to read.

A revocation that relays bring counts even if the roster has revoked its signer, so a thief gains nothing by striking first.

## Allowances

A device that needs new keys may overdraw a little, so that a copy of it cannot keep it waiting. One that the recovery key has started may overdraw a little more for its seat, so that a thief cannot.

## Unusable commits

No device drops such a key, even when it is removed and added again. One that has lost its seat before it could share the key mails it to up to 32 of the users who remain, admins first, encrypted under the last key that it was given.
So that it has such a key, a backup's reset leaves the removals of users to the next epoch. The seat of a secret holds it too but cannot share it, so a member that has the secret and lacks the key follows that seat, and shares the key itself.

It rejoins with a new root secret, which it encrypts to the old standby package, so that up-to-date copies follow it and the two do not lock each other out in turn.

## Costs

Newcomers are *unmerged* at the inner keys above them, and many of those make joining slow. So from version 6 on, a commit replaces the keys above its committer once they have a few hundred.
