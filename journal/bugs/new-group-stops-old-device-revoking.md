# A group under newer rules keeps the command line of 0.6 from revoking

**Found by** a model tester, before the release of 0.7.0. It is open.

**How it showed.** Once anyone had added the user to a group under version 5, `device revoke` of 0.6 exited with 1, asked for an upgrade and stored nothing. In the package of 0.6 the call ended a few seconds before relays took the seat in that group.

**Cause.** The command first syncs every group, and fails if one needs an upgrade. That code is released.

**What was done.** The command of 0.7 goes on in that case, for the sake of later rules, and the changelog says to upgrade and revoke again. Neither has a test, since the tests have no program of 0.6 and no real relay with later rules.

| Option for 0.6 | Why not |
|---|---|
| Seat no such device in a newer group | Its key packages do not show its release, and a thief would seat it anyway. |
| Relays hide the group from it | It would never learn that it needs an upgrade, and its syncs would wait for the Welcome. |
