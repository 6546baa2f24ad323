# Outcomes that are true

Model testers of 0.6.0 found six calls that succeeded while a part of their work had been refused, dropped or never confirmed. A change counted its parts, and several kinds of part counted as done however they had ended.

## Where the effect is checked

| Option | Why or why not |
|---|---|
| Mend each place where a part ends | Parts end in six files, and the next one would be missed. |
| Compare the whole change with the newest roster at the end of the turn | One page of epochs may hold a promotion and a later demotion. The promotion did happen, and would be called refused. |
| **Check each part in the roster of the epoch that ends it, and a change to the user's devices in the directory** | Chosen, in `membership/effects.rs`. Every part passes through `end_wish`, and every such change through `give_due_outcomes`. |

A promotion or a new recovery key whose seat is missing is not refused, but lists the user as left out. A user who read "refused" might discard the only key that works.

## Kept devices

Two revocations of one device spare only the names that both list, so a device that one spared by its own name and the other by its linker's fell.

| Option | Why or why not |
|---|---|
| Trust a device if each list spares it | This is the right meaning. But relays of two releases would judge one directory differently, and an upgrade would bring back devices that their users have seen revoked and thrown away. |
| Refuse the second revocation | The user would be left with no way to say what it means. |
| **The revoker spells out its list** | Chosen. It names every known device that it spares, and any name that the standing revocation needs. A linker that is named only for that gets a revocation of its own. No rule changes, so it works at once. |

At first it did so only for a revocation that it knew of, and a device still fell if two revokers knew nothing of each other. It now always names the keys that lead to a spared device, which needs no knowledge of the other list.

## Seats that a thief has taken

The device used to ask for them when a pardon arrived. It now asks whenever it has a pardon and has lost a seat where its user remains.
Our first version looked at that after deciding whether the recovery key was still needed, and so dropped the key a moment before a group asked for it. An existing test caught that. A key that is given for a call is now kept until the call has ended.

## A model

`membership/one_user.rs` plays one user's links, revocations, pardons, recoveries and key replacements, with devices that are off, against a model of the manual. It takes the system's word only where the manual is silent, which is on what a pardon does for a victim's victims.
