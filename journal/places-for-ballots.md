# Places for ballots

## The problem

Consensus had no admission control that worked, so [a rush of sign-ins](bugs/sign-ins-collapse-consensus.md) left none finished. A seat costs 11 ms over five nodes, and a proposal is repeated after 0.7 s.
So a cell on one processor can have about 60 under way, and one on five has no trouble with hundreds. No fixed number suits both.

## What we chose

- **Places at the owner.** Their number follows the owners' wait, and the groups that lack one wait in rounds by user. This also covers members' changes, older devices and the relays' own ballots.
- **Pacing on the device.** It starts with three seats, and adds one for each that met no queue. A fixed two, as the tester had tried, would make a lone user with 10,000 groups wait for most of an hour.
- **Old requests are dropped.** That clears what an older relay, or a burst before the first review, has put into a queue.

[The manual](../docs/consensus.md#crowds) has the rules.

## What each gains

These are single runs of release builds, with five nodes on one quiet processor. The figure is the time for all, divided by the computing that they need in turn.
[A patch](places-for-ballots.patch) has the switches.

| | 15 users with 320 groups | 400 users with 12 |
|---|---|---|
| Release 0.8, by the tester | None in after 200 s | 31 in after 240 s |
| Two seats at a time alone, by the tester | 92 s, 1.05 | 232 in after 180 s |
| Pacing and dropping | | None in after 106 s |
| Places and dropping | 86 s, 1.46 | 98 s, 1.46 |
| **All three** | **63 s, 1.07** | **81 s, 1.05** |

In the simulator, each owner had 1% of a processor.

| | One user with 30 groups | Ten such | A newcomer beside them | 300 rotations | A newcomer 20 s after their authors vanish | One behind 20,000 old proposals |
|---|---|---|---|---|---|---|
| None | 13 s | Over 163 s | Over 45 s | Over 120 s | Over 45 s | 17 s |
| Dropping alone | 18 s | Over 225 s | Over 45 s | Over 120 s | 29 s | 1.6 s |
| Without places | 15 s | Over 191 s | Over 45 s | Over 120 s | 29 s | 1.6 s |
| Without pacing | 13 s | 116 s | 7 s | 65 s | 1.1 s | 1.6 s |
| Without dropping | 21 s | 109 s | 20 s | 69 s | 2.3 s | 17 s |
| **All three** | 20 s | 109 s | 15 s | 65 s | 1.1 s | 1.6 s |

Places do nearly all of it. Pacing saves the requests for seats that are made long before their turn, and lets an open board go first.

## What failed

- **Dropping in the one queue of all that was put off.** A node whose queue stood above a second for another reason, such as repair, then dropped every proposal for ever. Requests for ballots now have their own queue, which gets every other step.
- **At least three places, each kept for 2 s.** On very slow owners that alone is more than they can finish, and 300 rotations took 86 s. The least number now falls to one as the wait grows, and a place is kept for six waits longer.
- **Telling the device with `Crowded`.** We only read this one through. That word excuses subscriptions and nothing that membership asks, and it would hold for all of a session's groups.

## What is left

With 0.25% of a processor, four owners are fully occupied by heartbeats and repair. A crowd's leftover groups then kept an add from committing for over 45 s, with these changes and without.
New groups are still bounded only by the owner's jobs. A large group's commit takes one place, like a small one's, so only the wait that it causes accounts for its size.
