# An edit by a device that cannot tell whether it is a member

## The problem

Two audits found it. An add was confirmed, and the three relays that knew of it went down 0.1 s later. The newcomer's `board set` exited with 1 and
"cannot tell yet", which was true. But the manual promises exit code 3 and a kept edit. Reading the code showed a worse twin: a user who had been removed and added again
was told "not a member".

## Options

| Option | For | Against |
|---|---|---|
| Change the manual | No code | A fault would cost an edit. |
| Let the outbox take edits before the device has joined | Apps get it too, and the outbox already waits for a key | The edit is made on an empty document, so `unset` deletes nothing and `set` may lose to an older value. On a removed device it could build on records that are shed when it rejoins. |
| **Keep the request in the home, and make the edit later** | The core does not change. The edit is made on the board as a member reads it. | Only the command line has it. A crash at the wrong moment makes the same edit twice. |

A real outsider also gets 3 while no majority is in reach, as a removed member does who has not heard yet. The first command that reaches a majority drops the edit and says so.
An outsider who is added before that gets the edit made, as a member.

## What failed

The first version made the edit after the same wait as any other, which ends early at a relay without a majority. Just after a restart that wait ended before the join,
and the edit was made on an empty board: the test failed 7 times in 18. A postponed edit now waits for a full sync, and the test passed 10 times in 10.

The requests have since [moved into the device's store](what-is-written-twice/README.md#the-command-lines-postponed-edits).
