# Version 5 of the group rules

Model testers of 0.6.0 found four bugs whose outcome an epoch records, so that mending them changes the roster's hash:
[a user's joining](bugs/new-laptop-loses-versions.md), [a link's users](bugs/used-link-outlives-removal.md), [a leaver's return](bugs/leaver-cannot-use-open-link.md) and [the limits on a recovery](bugs/full-seats-lock-out-recovery-key.md).
They share one version, behind the feature `safeguards`. The options below were weighed by reading, and only the chosen ones were built. Sizes follow from the encoding.

## When a group takes it up

| Option | Why or why not |
|---|---|
| Every group at once, with a feature that turns older devices away | Operators could have none of the release's other fixes without cutting off every app that has not been upgraded. |
| New groups start under version 4, and each device consents | An intent for each device in each new group, and a lone founder would consent before anyone else arrived. |
| Only when a group first needs it | The need is a theft, and the thief would not consent. |
| **New groups start under it, and older ones by the consent that version 4 prepared** | Chosen. A device of release 0.6 that is added to a new group must upgrade. |

A device first consented whenever it looked at a group, so that merely reading one made an epoch. The test of old stores caught that. The first device now waits for a change of its own, and the others follow.

A device that never comes back keeps its group under version 4, with all its bugs, until it is revoked or its user is removed.
We [built](rules-version-5-after-a-month.patch) a way round that: an admin's device accepted the rules by itself, once those that were behind had not rotated their keys for 30 days.
A model tester then had a user of release 0.6 return after 48 days. That release's `device revoke` stops at any group that it cannot follow, so her stolen phone went on reading all her other groups.
That is worse than the bugs of version 4, so it was undone. The test is `newer_rules_wait_for_a_device_that_is_away_for_weeks`.

Relays used to check no version on a first epoch. They now withhold their vote until the feature is on, since a node of release 0.6 could not read the group.

## A user's joining

We first took it for granted that this needed the new version, which would have left every existing group without its versions. But a roster of version 4 proves most joinings already.
It lists each admission for 256 epochs, and the span in which each past device could write for good. No epoch can both remove a user and add it again, so spans that touch show an unbroken membership.
Both give an epoch that is never too early, so no newcomer gains by them. Replaying old epochs would be exact, but relays drop them and a new device never had them.

Version 5 keeps an entry only for a member that has lost a seat, or was added with none. One for every member would add 34 kB to each Welcome of a group of 1,000.

## Room for a recovery

| Option | Why or why not |
|---|---|
| The recovery key's seat commits the revocation, or evicts expired codes | A removal needs a path, which would replace keys that every holder of the secret must be able to derive. |
| Codes have a limit of their own | The thief can use each code, and fill the seats with devices. |
| **What the key certifies has wider limits** | Chosen. No device can make such a credential. |

That alone would not help an existing group, whose thief need not upgrade. So a recovery key that is locked out may take up version 5 over the heads of its own user's devices.
Where another user's device is behind, that member can commit the thief's revocation instead.

The roster cannot tell a used link code from a revoked device, since its lists hold only ids. A code's entry spares exactly one device, so those entries count only towards a wider bound of 640.
