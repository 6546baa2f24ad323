# A revocation by 0.6 succeeded while the thief kept a hidden group

**Found by** a model tester, on the real programs, three times of three. It came with 7e70489e, and no release had it.

**How it showed.** A stolen device on 0.7 is in a group under the newest rules, whose other members are away. Its owner's `device revoke` on 0.6 exited with 0. After 25 s the thief, with unchanged code, added an accomplice as an admin, who removed the owner. Before that commit the thief got as far, but the command exited with 1 and said to upgrade.

**Cause.** Relays told release 0.6 that it was no member of that group, so the revocation did not wait for it.

**Fix.** The hiding was undone, so [the bug that it was for](new-group-stops-old-device-revoking.md) is open again.

**Test.** None can show it, since it takes the program of 0.6.
