# A deleted account's devices still write

**Open.** A model tester found this with the command line and five local nodes. `a_device_of_an_ended_user_cannot_write_while_the_members_are_away` is expected to fail.

A user with two devices ran `account delete` while no other member was online. Over 35 s later, when relays had erased its directory, `board set` on the second device noted that the account was deleted, and exited with 0. The members later saw that edit.

A [deletion](../deleting-an-account.md) only lodges a leave in each group, and relays go by the roster until another member commits that. A revocation does not have this gap when the revoker has a seat, since it commits the removal itself.
So a stolen device can alter a board after its user has ended the account, and the user can no longer revoke it. Revoking the other devices first avoids that.

The deleting device could do so by itself: take its user's other seats out of each group before it asks to leave. That was not built.
