# Calls of many steps

**The problem.** An offboarding, the naming of an owner and an account's deletion stored a goal, and made their requests later. So they escaped what binds a plain change: its order among the app's calls, its name, the epoch that its author knew, and the hold on the remover's edits.
Model testers found twelve bugs of that kind in release 0.8. The options below were weighed by reading, and only the chosen ones were built.

## Deleting an account

| Option | Why not |
|---|---|
| Store the epochs that the device knew beside the signed end | A refusal makes no epoch, so a backup could not tell that there had been one. |
| Leave first, and undo that after a refusal | Nobody can add itself again, and a deleted group is gone. |
| **Publish the end first, and derive all else from the proof** | Chosen. Before it the device only syncs and checks, from memory. After it, any relay or device can finish the work, however old its store is. |

[The first design](deleting-an-account.md) left first because "no device of an ended user could". That was a wrong guess: relays go by the roster, so a seat works until an epoch takes it away.

Work that is written after the call must not reach the user's other devices, and those can be taken out only after the proof. So the device saves earlier work before the end, and later work once they are out.
Relays at first carried the end at once, which let an online member remove the user before that. They now carry it in their second round, after 20 s, and the user's other devices wait as long before they leave by themselves.

### Two last admins

| Option | Why not |
|---|---|
| Wait until the leave has committed | That takes another member, and may take days. |
| Step down first, which consensus refuses to the last admin | A refusal in one group would leave the user demoted in the others, with its links ended. |
| Never refuse, and let the senior member inherit | An editor would become an admin although a person could have been asked. |
| **A notice that lapses, and inheritance only as the last resort** | Chosen. A notice takes nothing away, so a refusal or a crash needs no undoing. |

A notice stops only other notices. If it stopped ordinary leaves too, whether a leave unseats its author would depend on the date, and relays choose a committer by that without one.

## Offboarding

| Option | Why not |
|---|---|
| A plain removal in each owned group | An owner's roster may be months old, so every add that it had missed would supersede the removal. Each group without the user would also get an epoch in vain. |
| Bind it to the first roster that a majority confirms | That is the bug, for a device that returns late. |
| A date for each member in the roster | That is 400 kB more in the Welcome of the largest group. |
| **A stored removal that is signed only against a confirmed roster, and dates for the latest 256 epochs that admitted anyone** | Chosen. The roster knows each member's first epoch, and any later epoch's date is an upper bound. |

A bound that is too late makes the offboarding report a group in vain, and never removes the wrong person. Before version 7 the dates of seats' keys are the bound.
The device compares ages and not dates, so its own clock may be wrong. The committer's may differ from the agreed date by as much as a device tolerates.

## Naming an owner

Taking a refused add back would come too late, since the outsider has the keys by then. Naming the owner first would let the add skip the renewal of boards, as that of a member does.
So the add carries a mark, where an embargo's mark already travels, and the rules do both in one step.
