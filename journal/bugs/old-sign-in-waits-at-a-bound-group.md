# A sign-in with 0.8 waits for a member, and does not ask for an upgrade

**Found by** a model tester, before the release of 0.9.0, on the real programs. It is open.

**How it showed.** A user had founded a group with 0.9 once `amendments` was on. `recover` of 0.8 then exited with 3, and said that a group waits for one of its members. Only after a member had been online did it ask for an upgrade. Release 0.7 asks at once beside a group of version 6, and so does 0.8 for a user who was added later. Nothing is lost, and the device reads the group once it is upgraded.

**Likely cause.** The founder's recovery key is seated in epoch 0, whose hash is now [bound to its key](made-up-checkpoint.md#binding-a-groups-id). Release 0.8 hashes it the plain way, so it takes that Welcome for a false one.

**Test.** None, since the wait is in the released program.
