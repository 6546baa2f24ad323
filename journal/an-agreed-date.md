# No one clock decides

## The problem

An epoch carried its committer's date and nobody checked it. A viewer eight days fast ended every link by committing anything, a
link's holder could date its join 1970, and a slow admin made a link that was already dead. Reading every use of the wall clock
found more of the kind: one relay's date dropped its epochs, expired tokens and links, and could put a user's allowance years in
debt; a key dated in the future never rotated; a fast device's key packages never expired.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Each header carries three relays' signed dates | About 210 bytes and three signatures in every epoch, and old dates can be replayed, so acceptors must still consult a clock. |
| Each acceptor checks the date against its own clock | A relay with a wrong clock is then a relay that is down, and with two more down the group stops. |
| Devices take the date from signed witnesses | A relay that is catching up or full signs none, yet may vote. |
| The committer takes the date from its relay | A liar could have an honest member sign a wrong date, vote for it, and force it on the next ballot. |
| **Nodes take the median of heartbeats. A device uses its own clock if its relay agrees, and otherwise polls all five.** | A right clock costs no message and no signature. A wrong one costs one round trip between relays. |

Validity cannot depend on a clock: a value that may have been chosen must get votes however late it is proposed again. So acceptors
object only when the promises left the proposer free. The same place refuses new epochs under older rules.

## Wrong guesses

- Carrying the agreed date on the monotonic clock across a jump of the wall clock. After all five jumped, as after a sleep, nodes gave
  the old date for some hundreds of milliseconds, and two simulator tests admitted an expired link and used expired packages. A jump now
  makes a node forget what it heard, including answers to earlier pings.
- Counting no allowance until the date is agreed. A relay that restarted alone then enforced no quota, which an end-to-end test caught.
  It now judges by its own clock meanwhile, and stores nothing derived from it.
