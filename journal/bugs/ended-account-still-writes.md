# A deleted account's devices still write

**Fixed.** A model tester found this with the command line and five local nodes. `a_device_of_an_ended_user_cannot_write_while_the_members_are_away` shows it.

A user with two devices ran `account delete` while no other member was online. Over 35 s later, when relays had erased its directory, `board set` on the second device noted that the account was deleted, and exited with 0. The members later saw that edit.

A [deletion](../deleting-an-account.md) only lodges a leave in each group, and relays go by the roster until another member commits that. A revocation does not have this gap when the revoker has a seat, since it commits the removal itself.
So a stolen device could alter a board after its user had ended the account, and the user could no longer revoke it.

**Fix.** Beside each leave, the deleting device takes its user's other devices and link codes out of that group, and commits that itself. The account ends only afterwards. That costs one more epoch in each group, for a user with several devices.
Having relays check the directory at each edit would have put another shard on every edit's path.

**Later.** That left the deleting device and its backups able to write until the leave committed, and a leave that was refused kept the other devices out. [The end now comes first](../calls-of-many-steps.md). Under version 7 of the rules the device then commits the proof itself, which makes its user a viewer.
`the_last_device_cannot_write_while_the_members_are_away` shows that. Until another member is online, the device can still read.
