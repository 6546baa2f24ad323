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

A backup must read what the original saved later, with nobody else online. A stolen store is the same bytes. So
"saved is kept" for restored devices and "rotation shuts out a thief" exclude each other, whatever the mechanism.

## Options

Only the first was built. The others fail the case above by construction.

| Option | Copies at once | A backup, with the original lost | A thief who only listens |
|---|---|---|---|
| **Derive every secret from the device's key and a published nonce** | Work, with no extra epoch | Reads everything | Reads on until the device is revoked |
| Draw at random, and derive only once a copy has shown itself | One rejoin or reset, then work | Lacks the epochs before it showed itself | Shut out by the next rotation |
| Derive from a root that the weekly rotation draws afresh | A rejoin or reset every week | Lacks edits if it is over a week old | Shut out within a week |
| A copy that notices its twin links itself as a new device | Needs a member to seat it, and a rule for which copy moves | Lacks the same epochs | Shut out by the next rotation |

## Decision

Derive. What it gives up was narrow. The store also holds the device's signing key and its last-resort package, so a
thief could always ask to rejoin. Any member commits that unasked, the real device follows it without noticing, and the
new key opens all history. Any reset let the thief back in too. Rotation stopped only a thief who never sent that one
message, and the guarantees already named revocation as the remedy. What it cost was lost notes for anyone who restores a phone.

Still, it is a real loss against MLS as specified, and one-time packages lose their forward secrecy in the same way.
Rotation now heals only a leak of one group's MLS state. It would regain its worth if the device's key lived in a
hardware keystore that derives on request, since such a key is neither stolen nor copied with the store.

## How it fits old data

No stored format or rule changed. A commit's nonce is its MLS authenticated data, and an update's follows the leaf,
where checkers already ignored it. A one-time package needs no nonce: its expiry is in the leaf that the Welcome's tree
shows, and a device gives each package another second. Random seeds that 0.1.0 stored for undecided offers are still read.

A seed made from the commit's inputs would need no nonce. But it must then cover everything that decides who gets the
path, or a losing proposal would hand the winner's secret to a device that the winner removes. A nonce needs no such argument.

No Welcome seats a founder, so its copy fetches epoch 0 whole and builds it again.

## Result

Of seeds 0 to 30,000, 4,507 can copy a device. Two of those failed after this change, both with a relay that tells two stories, and
neither with a locked-out device. The simulator's excuse for groups made only of copies is gone, as are the three limits. A
committer also no longer writes its state, a megabyte at 2,000 members, before it proposes.
