# Release 0.6 replaced a recovery key that a hidden group still needed

**Found by** a model tester, on the real programs, in two scripts. It came with 7e70489e, and no release had it.

**How it showed.** A laptop on 0.7 makes a group under the newest rules, and is lost. With the command line of 0.6, run `recover`, `device revoke --with-recovery-key` and `recovery-key replace`, which exited with 0. After an upgrade, `recover` with the new key waited for good. Only the old key, which the user had been told was of no use, opened the group.

**Cause.** Relays told release 0.6 that it was no member of that group, so the replacement did not wait for it.

**Fix.** The hiding was undone, so [the bug that it was for](new-group-stops-old-device-revoking.md) is open again.

**Test.** None can show it, since it takes the program of 0.6.
