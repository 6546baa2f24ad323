# A follower's rights are derived

**The problem.** Devices copied single changes from a space to its detached boards. A missed, late or repeated copy gave a wrong roster, and model testers found ten ways to get one. The options were weighed by reading.

| Option | Why not |
|---|---|
| The follower's rules check the space's roster | Two cells would depend on each other, and relays would carry proofs between them. |
| Store a wish in each follower at the call | Backups would be safe, but a lost device, a leave and a join by link would still reach nobody. A thousand followers would take a thousand wishes for each user. |
| Each admin's device remembers the roster that it last applied | A later admin has no such memory, and roles have no dates to tell a change by hand from a stale one. |
| The follower marks the users who were changed by hand | It cannot tell that the space has since taken a right from such a user, which must still pass. |
| **The follower records the roles that it last inherited** | Chosen. It takes version 7 of the rules. |

## The rule

There are three roles for each user: what it has, what it last inherited, and what the space gives now. What the space takes away always goes. What it gives comes only if the user had all that it inherited. Guests inherit nothing, so nothing changes for them.

An admin's device confirms both rosters with a majority, and tells the follower the difference and the space's epoch. The rules refuse an older epoch, and list what is *due*. Plain adds, removals and changes of role then do that, so shares, embargoes and links work as they always do.
Putting the add inside the new action would have saved a commit, and touched every rule that looks for an add. The list of what is due also lets any admin finish, and lets a later removal take back an add that is already signed.

## Wrong guesses

- The three roles seemed to be enough. But a removal from the space erases the difference, so hiring that user again let it back into a board from which it had been removed. The roster now keeps the set of lowered users.
- That set then caught an offboarding, which removes the user from each owned group directly. The offboarding's device now has the follower forget it.
- Removals could at first go ahead beside the new action. They would then count as made by hand, so they wait for it.
- A guest who is hired and dismissed before any device has told the follower leaves no difference at all. The remover's own device removes it anyway.

## Beside release 0.8

A follower keeps version 6 until all its devices are upgraded. The same comparison serves it, with the inherited roles *estimated* from the follower's dates and from the epochs that the device has seen. That estimate is also the follower's start once it has version 7.
It takes out a former colleague who came before the move, whom release 0.8 may have left in. One who was hired after the move and whose removal nobody passed on looks like a guest, and stays.

## Cost

A change of a space takes two commits in each follower, and a detach one more. A follower's roster grows by 33 bytes for each inherited member. Every admin's device now confirms each follower after any change of members, where it did so after departures and joins by link.
