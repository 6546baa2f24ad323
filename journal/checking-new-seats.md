# No seat without a majority's word

## The problem

[A review](reviewing-removal.md) found five ways to a seat for a device that its user's directory disowns or never accepted: an invite link, a member's help, an add that was asked before the
revocation, a new group, and a link code that was never confirmed. A sixth case left an old seat in place, when the revoking device was lost midway. All have one cause. Only honest devices read directories,
and relays voted for whatever the roster allowed.

The check cannot be a rule of the group. A directory changes, and every member must be able to follow a certified epoch years later. It has to sit where a refusal only delays.

## Where to check

Only the last was built. The others were argued through.

| Option | Outcome |
|---|---|
| Gateways refuse a revoked device | A thief sends the same bytes through any other user's session. |
| Relays check when they take an intent | A committer can put an intent in a value without ever submitting it. |
| The intent carries three relays' dated word | It is good for as long as the date allows, so a thief collects one just before it is revoked. It also adds three signatures to check for each user of an add. |
| Each acceptor asks its own relay's directory before it votes | No extra hop, and it looked right, since three voters meet three endorsers. But Paxos makes the next proposer finish any value with one reported vote. One relay that had missed the revocation would be enough. |
| Each acceptor asks three relays' directories | Fifteen lookups for each user, and a round trip. |
| **Each acceptor asks its own, tells the others, and votes when three agree** | Five lookups for each user, and one hop. Any honest vote then implies a majority's word. |

The check is symmetric: relays also confirm that what a committer turns away is false. Otherwise any viewer that held the turn could have refused joins for good.

It costs an epoch that gives a seat one more hop. In the simulator a lone add from Washington takes 0.23 s from proposal to epoch, where a rotation takes 0.14. Epochs without a new seat pay nothing.

It also let us delete two things. The maker of a link no longer looks up those who joined by it. A committer no longer looks up each device that asks for a seat: it assumes the best until relays doubt a commit,
and looks first for ten minutes afterwards. So the usual request saves a lookup, and a stream of false ones spoils one commit in that time.
That second deletion was [a mistake](reviewing-new-seats.md), since a proposal holds its Welcome.

## Old seats

| Option | Outcome |
|---|---|
| Members look up all users now and then | 2,000 members would each look up 2,000 users. |
| The revoker posts all its intents first | It narrows the window, and does nothing for groups where it has no seat. |
| **Relays carry the revocation** | Chosen. The directory's owner knows the user's groups from its inbox and from the seats that it has checked. The group's owner leaves an ordinary intent, so the pool, the turns and the waiting for a member are all as before. |

Relays wait 20 s first, so that the revoker's own paced work is not doubled. Devices can no longer submit a revocation without a seat, so nobody can queue false ones ahead of the relays'.

## What it costs elsewhere

A group's id is the hash of its first epoch. If that seats a device which is revoked before the vote, the group can never exist, and its creation is refused. Voting for it and removing the device afterwards
would have given it the first epoch's key. Never seating others in epoch 0 would have cost every new group two round trips.

## A device that is added again

It started from a published package, which its old store opens, so a re-add undid its rotations.

| Option | Outcome |
|---|---|
| Publish packages from fresh secrets | A backup could then open no Welcome with nobody else online. |
| Seat it without keys, and have it rejoin | Every re-add would need a member online. |
| **The roster keeps its standby** | Chosen. It costs 230 bytes in every Welcome for each removed device that had rotated. |

## Found on the way

- One relay could stop a revocation by answering "over quota", and a revocation that relays really refused never ended. A device now believes two relays, and ends the change.
- `device revoke` judged an id by its own list, which lacked a device that was linked while its relay was down. It now waits for a majority.
- Replacing the recovery key still spares only the devices in the caller's own list, and those that they linked. A device that the old key started unseen is shut out. That was left, and has [since been mended](reviewing-new-seats.md).
- The browser listed a change as waiting before it was on disk. A test that reloads just then failed now and then, and always does with the database held for 2 s.
- A store stayed locked for a moment after closing, if another thread was starting a process. The child shares the lock's file until it runs its program.
- The first removal in a filled tree of 302 could take 10.8 KB against the test's 10.2, when both the remover and the removed sat beside unfilled gaps of 32. Such gaps are now filled too.
