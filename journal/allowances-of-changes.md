# How fast a member may change a group

A viewer made 256 epochs in 65 s. It could also fill the relays' pool with two devices, since shares were by device, and fill the
roster with refused intents or with devices of its own. Only the last option below was built.

| Option | Verdict |
|---|---|
| Relays limit what they admit | A committer adds its own intents without the pool. |
| The roster refuses what is over the limit | A refusal takes an epoch too. |
| Each acceptor keeps its own accounts | Committers cannot tell what relays will vote for, so one member's excess would fail everyone's commit. |
| **Accounts in the roster, on the epochs' dates. An intent over the limit waits.** | Committer, pool and acceptor compute the same. It needs dates that no committer chooses. |

Accounts are by user, since devices cost nothing. Admins and links pay by the epoch, so a burst of adds costs what one does. Whatever frees a seat
never waits, or a thief could put off its own revocation. In the simulator a viewer with two devices and 300 rotations to make got 67 epochs in the first 100 s, and 20 in the next 200 s.
