# Which limits have a proof

A model that wrote none of the fixes read each row of [what cannot hold](../docs/guarantees.md#what-cannot-hold). A row may stay only if two cases that need different answers look the same to whoever must act, or if the data is gone.
A row whose reason is a cost or a choice is a bug.

## Moved to the known issues

| Row | What was wrong with its reason |
|---|---|
| [A power cut after showing an edit](bugs/power-cut-takes-a-shown-edit.md) | Waiting for the disk is a cost. |
| [Retired keys](bugs/retired-keys-still-sign.md) | A relay that rotates could say what its old key had signed. The row stays for a relay that was lost with its disk. |
| [A token that names no user](bugs/one-token-admits-any-number.md) | Relays could count by token. |
| [A wrong snapshot](bugs/wrong-snapshot-destroys-history.md) | Spoiling a board cannot be prevented, but it could be undone. |
| [Both signers lose an edit](bugs/viewer-cannot-hand-in-an-edit.md) that a viewer has read | A copy is left. The row stays for an edit that nobody has. |

None was fixed. Four need a new feature, and one would change the path of every edit.

## Added

| Row | Why it is a proof |
|---|---|
| Changes need a fourth relay after a reboot | Relays A, B and C choose a value. A and B go down, and C reboots on an old disk. C, D and E then look just as they would after a plain reboot with nothing chosen. Only hardware that counts boots could tell, and we do not assume any. |
| [A lone reboot](bugs/lone-reboot-passes-no-edits.md) | It was a known issue at first, since a relay that is cut off serves too. But that one has forgotten nothing, and a node on an old disk must catch up before it answers. A second model reviewer accepted that, on the same premise about hardware. |
| A removed writer's edit with two relays in reach | One relay's word that it held the edit in time is what a liar would say of a later one. |
| An attachment that nobody has made | Its id looks like that of one whose author is offline. |

## Kept, with the premise that they had left out

| Row | The suggested fix | Why it does not remove the row |
|---|---|---|
| A stolen device revokes others | Ask for the recovery key, or wait. | The user's own revocation of the thief would then wait as well. |
| A stolen recovery key or link code | Let existing devices approve or veto. | The key is for a user with no devices left, and a code is for a maker that has gone offline. A veto would also serve the thief of a device. |
| A lost recovery key | Replace it after a long delay. | A thief wins whenever the user is away for longer. |
| A copied store | Keep its key in the platform's key store. | A backup would then not open on a new machine. An app can choose that, with its own `Storage`. |
| Links that an admin keeps | Have a member approve each use. | That is another kind of link, which does not work with nobody online. |
| A revocation just after a lookup or the assents | Release the Welcome later. | Any last check is followed by some time in which news travels. The row says that the 10 s are a choice. |
| Wrong dates | Never go back behind the last agreed date. | That gives only a lower bound. A lone node still cannot know how much time has passed while it was off. |

The other rows were read and left as they were.
