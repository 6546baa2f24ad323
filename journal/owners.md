# A group's owner, offboarding and undeleting

**The problem.** A model tester built a company workspace on 0.7.0. Nobody could replace a sole admin who had left, and any admin could delete a whole space for good. Dismissing someone from 2,000 groups was a loop in the app.
[The manual](../docs/owners.md) says what was built. The options below were weighed by reading unless they have figures.

## The owner is an admin, and the roster names it

| Option | For | Against |
|---|---|---|
| A fourth `Role` | The plainest to explain | About 40 places compare a role with `Admin`, in relays, devices and apps, and a missed one takes a right from the owner. Every call that gives a role must refuse it. |
| **An admin, and one field in the roster** | Seats for the recovery key, presenting, lifts and allowances work unchanged. | The command line and the package translate it to the role `owner`. |
| Only the recovery key has a seat | No further writer | The key would have to be typed in for each offboarding. |

An absent writer has a cost that the first sketch missed. A snapshot needs a second user's confirmation wherever two may write, so one person's board with a company as its owner would never have been trimmed, and would have filled its quota.
`Roster::regular_writers` therefore leaves the owner out. The price is that such a person confirms its own snapshots, as it does without an owner.

The owner does not count as the last admin either. Otherwise the sole admin could leave, the group would have nobody to act for months, and a later offboarding could not tell that it needs a successor.

## A deleted group goes on living

| Option | Why not |
|---|---|
| Deleting removes everyone but the owner | The deleter cannot commit its own removal, and the owner is offline. Those added again would be newcomers, without the earlier versions. |
| Deleting ends all access, and undeleting seats everyone from a new Welcome | It takes a lookup and a key package for every member, and cannot be one epoch. An owner's device that is lost halfway leaves members outside. |
| Devices stop at the deletion, and a mail wakes them | A second way of catching up, with its own lying relays, checkpoints and lock-outs |
| **Everyone becomes a viewer, and only the app is shown a deleted group** | Chosen. Revocations, recovery and fences go on as ever, and undeleting is one epoch at any size. A member with changed code can go on reading what it could read before. |

`clear` keeps the keys of such a group until its date, since the device has no other way back.

Nobody may be online after 30 days, so no epoch can end the group. Each relay erases it by itself instead. That is safe because the rules allow no later epoch, and a relay first catches up with three others and checks that it holds no vote.
The first version wrote a deleted roster into the roster's row. Large rosters had meanwhile become a base and a difference, and that write would have left a difference with no base to fit. The lapse is now only in the group's standing.

## Offboarding needs no rule of its own

It is one stored request. Each group compares its roster with that, and asks for ordinary removals, promotions and adds until they agree.
A new intent would have been atomic for a successor who is a member, but an outsider needs renewals first in any case.

Two holes were found by asking what one lying relay could do to an owner who has been away for months:

- It could hide the epoch that added the user. So each group asks a majority for witnesses first. Committing an epoch in every group would prove the same, at a cost to every member.
- It could deny the owner's Welcome, and the invitation would have been given up. It now takes two relays.

## Figures

Five local nodes and the command line, built without LTO, on a machine with a load of 60 to 350. The owner's device had joined none of the groups. Each figure is one run of [the script](owners.sh), with [its program](owners.rs).

| Job | Time |
|---|---|
| Offboard from 1,000 groups, whose successor is a member | 3.0, 6.2 and 6.6 s at a load of 60, and 8.5 s at a higher one. The device uses about 6 s of CPU. |
| The same command again | 0.4 to 1.0 s |
| The successor is an outsider, and every board has deleted content: first version | 245 groups in about a minute, and stopped |
| The same, with removals first and no wait for confirmations, 16 boards at once | 59 s |
| The same with 64 at once | 9.3, 13.3 and 18.4 s at a load of 60 to 80, and 30.0 s at over 200 |
| Delete, undelete and offboard with 10 boards | 0.05, 0.11 and 0.19 s |
| The same with 10,000 boards | 0.15, 1.0 and 0.43 s |

The first version renewed four boards at a time, and a group that waited for that kept its place among the 256, so removals waited behind adds.
The simulator's trace then showed each board holding its place for 0.9 s of round trips, which allows 18 groups a second with 16 places.

One run at a load of 350 took over a minute for 808 groups, and never ended for the other 192, although all their epochs had committed. A group looked at its offboarding before its wishes, so a wish that ended in the same turn woke nothing.
A later message from the relay had hidden that in every smaller run. The group now looks afterwards.

An owned group adds nothing to an edit. In the simulator, 300 edits by two writers took 17,898 messages without an owner, and 17,663 with one that was offline. No workload of the lab has owners yet.

## What a model tester found

- A successor whose own add had not ended was promoted in a deleted group, where nobody can lift an embargo. As an admin it could then read what was deleted before its add. Such a promotion is now refused.
- A restart made an offboarding forget that a deleted group lacked a successor. The group's summary now holds that.
- Clearing a kept group forgot its purges.

## What is left

- An admin can erase a board's content and delete its versions.
- An offboarding bans nobody, and leaves the links of groups that the user was not in.
- An edit that crosses a deletion is refused like any other, and does not go out by itself after the undeletion.
- An owner's absent device holds a group back from later rules, as any absent device does.
