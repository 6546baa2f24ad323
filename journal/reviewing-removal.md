# Reviewing removal

This review is model-labelled. The reviewer wrote none of the fixes, and looked for further cases of four kinds: someone who was shut out gets back in, members
disagree about what is valid, one party stalls a group, and one wrong clock is final.

It read the roster's rules, the user's directory, the committer, wishes, the relays' pool and both calendars, and the lines in relays that use a date.
It did not read the signature code or the browser package, and did not try crafted MLS paths. So finding no new disagreement says little.

## Fixed

Each has a test in `crates/group/tests/rules` that failed first, but for the last.

| Kind | Case | Fix |
|---|---|---|
| Gets back in | Any new leaf made a device's keys count as new: its own commit, a reset, a rejoin. A thief who listens follows all three, so a device that committed once a week was never due to rotate. | Only a key update dates a seat's keys. |
| Gets back in | A running copy committed its twin's rotation with a path from the old root. The rotation was reported as done and shut nobody out. | A copy leaves that intent to others. |
| Stalls | A removal never waits for an allowance, and that included those sure to be refused: a stale leave, or a revocation that the committer itself turns away. All 200 of a viewer's went into one epoch. | Only a removal that takes effect is exempt. |
| Stalls | All joins by one link cost 1 s an epoch, refused ones too. All 200 went into one epoch. | A refused join costs 10 s. |
| Stalls | Joining by a link skipped the limits of 128 seats and 256 revoked devices for a user. | The same check applies. |
| Stalls | A member could put the public key of another's standby in its own leaf. MLS allows no key twice, so each rejoin of the victim was refused. | The victim sees that the key is taken, and rejoins with a fresh standby. |
| Dates | A relay that started from a checkpoint knew when links expire, but not link codes, and went on serving epochs to one. Found by reading, and not tested. | It asks the roster for both. |

Free refusals matter because the roster keeps each outcome for 256 epochs. At 4,096 intents an epoch and about 20 bytes each, that is 21 MB by arithmetic, and a Welcome must fit 8 MiB.

The review also added tests for rules that had none, and that held: both limits on a user's own requests for devices, a token's expiry at a relay with a wrong clock, acceptors'
objection to older rules, and unsigned changes after a skip to a checkpoint.

## Not fixed

Most have [since been fixed](checking-new-seats.md), and the rest are under "Known defects" in `docs/guarantees.md`. Only the first was reproduced. The others come from reading, or from the authors' own notes.

**A link code that expired unused is still a key in its user's chain.** Only the directory knows that it was never confirmed, and only honest committers ask it. In a group test, a viewer
seated a device made from an admin's code 30 days after it had expired. Three fixes were weighed, and none was built.

| Option | Why not yet |
|---|---|
| The roster revokes a code when it drops its seat | A device that used the code in its last minute, and has not reached that group, would be shut out for good. |
| The user's devices revoke each expired code | It must rest on a majority's word that no handover exists, or one relay could have a good device revoked by hiding it. It also waits for one of those devices to be online. |
| A request for a seat carries the relays' endorsements of its handover | This looks right, since nobody need be online. But rosters hold no relay keys, so acceptors would have to check them, as they do dates. |

**A device that is added again** starts from a package that its old store opens. Packages from fresh roots would close that, but a backup could then not open its Welcomes.

**One editor and a lying relay** can hand that relay's readers a wrong snapshot. A reader should ask other relays for the edits before it takes one user's word.

**Any member can end the links.** Sparing them when a device is revoked by its own user would leave them to its thief, so this was left as it is.

The smaller ones are a link without a limit on its uses, a thief who spends its victim's allowance, a copied key that keeps a newcomer out, and a check on those who joined by a link that is kept only in memory.

## What cannot hold

That list held several things that some design could give: floods by a relay or of invitations, withholding, outcomes lost after months away, a revoker that is lost,
an add that races a revocation, crafted updates, a device that is added again, and the wrong snapshot. They are now listed as defects.
