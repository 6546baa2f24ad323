# Copies of a device follow each other

## Problem

507 of 100,000 simulator seeds failed with copies of one device's store (12, 669 and 2309 at 1d0d630). A device drew
four kinds of secret at random and kept them to itself: a commit's path, a key update's leaf, a one-time key package,
and a new group's first state. Each locked out its copy.

The remedy was the one for a faulty committer: ask for a new leaf, or else reset the group. But the winner of that
locked out the loser in turn, so three limits had been added to stop the duel, and with them a copy could stay out for good.
Worse, keys of epochs that only one copy had entered died with it. A user who restored a backup lost the saved edits of
any group that had no other member.

## What cannot be had

A backup should read what the original saved later, with nobody else online. A stolen store is the same bytes. So
"a backup needs no help" and "rotation shuts out a thief" exclude each other, whatever the mechanism. The choice is where to draw the line.

## Options

The first two were built. `copied-devices/derive-everything.patch` turns the second into the first.

| Option | Copies at once | A backup, with the original lost | A thief who only listens |
|---|---|---|---|
| Derive every secret from the device's key and a published nonce | Work, with no extra epoch | Reads everything | Reads on until the device is revoked |
| **Derive, but a key update draws a new root if the group has another device** | At most one rejoin for each rotation, or a reset if nobody else is online | Reads everything once any member has been online | Shut out by the next rotation |
| Draw at random, and derive only once a copy has shown itself | One rejoin or reset, then work | Loses a lone device's edits | Shut out by the next rotation |
| A copy that notices its twin links itself as a new device | Needs a member to seat it, and a rule for which copy moves | Loses the same edits | Shut out by the next rotation |

## Decision

Deriving everything was tried first. The argument was that rotation had protected little: a store also holds the signing key
and the last-resort package, so a thief can always ask to rejoin. But it made key updates pointless for every user in order to
help the few who restore a backup, and a thief who has to ask leaves a signed intent behind.

The hybrid keeps what matters of both. Only a rotation locks a copy out, and the way back in (a last-resort leaf, or a reset with
derived seeds) is one that its twin follows. So there is no duel. Where nobody could hand a backup the missed keys, rotation stays derived.

A sweep then showed two copies rotating at once (seed 4458 at 95d4da0). Updates carry over epochs, so both were committed and
each locked out the other copy. The only member with the keys was removed by the reset that followed, and its saved edit
was lost to all. An update now names the leaf that it replaces, so the second is refused and one copy always holds the keys.

The root is the update's own seed, which was already stored while the update was undecided. Mixing in the epoch's
group secret instead would need no stored root, but then a thief with any member's help for one epoch would learn the victim's next leaf.

What is still worse than in 0.1.0: one-time packages and new groups derive from the device's key, so a stolen store opens groups
that are joined after the theft, until the first rotation there, within a week. A lone device's rotation heals nothing.
What is still worse than deriving everything: a backup older than a rotation loses later edits if every other member is gone too.

## How it fits old data

A commit's nonce is its MLS authenticated data, and the key that an update replaces follows its leaf,
where 0.1.0 wrote nothing. A one-time package needs no nonce: its expiry is in the leaf that the Welcome's tree
shows, and a device gives each package another second. Random seeds that 0.1.0 stored for undecided offers are still read.
The root is written after the old fields. A 0.1.0 state gets one made from its own bytes, or the upgrade would let an old thief back in.

A seed made from the commit's inputs would need no nonce. But it must then cover everything that decides who gets the
path, or a losing proposal would hand the winner's secret to a device that the winner removes. A nonce needs no such argument.

No Welcome seats a founder, so its copy fetches epoch 0 whole and builds it again.

## Result

Of seeds 0 to 30,000, about 4,500 can copy a device. Deriving everything (bfc1b17) left two failures among them, and the
hybrid three. Each had a lying relay and a board that never synced, and none a locked-out device. Wider sweeps of the hybrid found
seed 4458 above, and a charter that a moving device dropped, which had nothing to do with copies. The
simulator's excuse for groups made only of copies is gone, as are the three limits.
