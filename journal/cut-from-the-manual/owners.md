# Cut from owners.md

These reasons and details left [the page](../../docs/owners.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Offboarding

The device reads its invitations, and looks up both users.

A deleted group takes no newcomer, so the outcome names it. The same offboarding on the same device adds the successor once the group is back.

An admin can add the user again, and an open invite link that the user holds still leads to a group that it was not in.

## Taking back a deletion

Devices keep their seats, can be revoked, and go on following its epochs.

An edit that crossed the deletion stays refused, and can be exported. A device that has cleared the group keeps only its keys and roster until the 30 days are over, and so comes back too.
