# Two devices that revoke each other

## The problem

The user's directory and each group decide a dispute apart. The directory has no order, so both devices fall, while in a group the first commit wins.
A device could so hold a seat and be refused the inbox, which is how it finds its groups. The first mend opened the inbox to whatever the two
had linked, which let a thief link a device and read the ids of new groups. It also left the two themselves unable to find a group that had just seated them.

## Options

Argued through; only the last two were built.

| Option | Outcome |
|---|---|
| The adder looks the user up again after its commit. | The revocation can always come later still, and every add pays. |
| A linker seals its groups' ids for the new device. | It does nothing for a seat that another user gives. |
| Invitations name the devices that they seat. | Every invitation grows, and a linker must write one for each group. |
| An invitation names the revoked devices that its writer knew of. | Chosen. For a user with none it is unchanged. A device in dispute gets those that name none of its disowners, as a list, since a page cannot skip records. |
| A revocation goes to the groups only once the directory has saved it. | Chosen too. One that relays refuse then wins no group. It costs one save. |

The second made one relay's refusal enough to stop a revocation. So a device believes it only if its own directory shows it revoked.

## What is left

A thief with changed code could still send a refused revocation straight to a group, which was [closed later](bugs/revoked-device-bars-its-revoker.md).
Invitations written by earlier releases name nobody, so a device in dispute gets them all.

A new test showed that a disowned device could ask for a seat in a group where its linker had prevailed. The old one stopped before the third attempt.
