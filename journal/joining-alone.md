# Joining and recovering with nobody else online

## Problem

An invite link must work while the inviter is offline, a user who lost every device must get back in, and both must read
the whole board. Only someone with the group's keys can provide that.

## Links and recovery keys

An MLS external commit gives the new epoch's key but no history, so each committer would also have to seal the content key
to every link. Instead a link or recovery key is a leaf whose keys derive from its secret. It needs no new cryptography,
and removing it is an ordinary removal. The price is replaying every epoch since the leaf was made, at 5–8 ms each in a
group of 2,000. The alternative was not built.

Such a leaf commits without a path, or its keys would stop being derivable. We first missed that MLS cannot process a
commit from one's own leaf, so the first guest locked out all later holders of the link. A test with two guests showed it.
A commit without a path leads to the same state whoever makes it, so later holders simply make it again.

## History

The Welcome holds the roster and every key link, and relays check both against the certified header. A newcomer needs
one message. Fetching links epoch by epoch would keep the Welcome from growing, and will be needed before a group
reaches about 100,000 epochs.

## Unusable commits

A member that cannot use a commit keeps following the public state, so it can rejoin or reset at any later epoch. Going
back to the last good MLS state was rejected: a victim may notice many epochs later, when the others have moved on.

Keeping every last-resort package in the roster would let a reset prove that it omits nobody, but adds some 350 bytes a member
to each Welcome. The resetter looks them up instead, and anyone left out stays a member and rejoins.

## Key packages

We first deleted a withdrawn package's secret after 30 days. A Welcome that arrived two rotations late then failed. History
has no forward secrecy anyway, so a device now keeps its last 256.

## Joins in a row

A third of the browser benchmark's joins by link took 1.2 s longer than the rest. The cause had been put down as unknown, and more likely under load. It was not load.
All holders of a link commit as the link's seat, and each declines its turn once it is in. The relay counted that as a miss until the next epoch, and asks a device with a miss only
after a whole wait. So the next holder waited if it came to the same relay while the group was still in memory. A decline now counts only while intents are waiting.

Of 24 joins in a row from the command line on loopback, 10 took about 1,270 ms and the rest about 90. Now all take 82 to 116. In the simulator the second join took 2.74 s, against 1.83 after a pause.
