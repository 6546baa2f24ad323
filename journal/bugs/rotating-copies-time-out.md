# Running copies of a device that rotate its keys time out

**Partly open. Found by** a script in the simulator, and later by a model tester on the command line.

**How it showed.** Five copies that awaited each rotation were not synced after two minutes.

**Cause and fix.** Each copy's rotation outdated the others'. Copies now [share a rotation](../copies-that-reset-in-turn.md).

**Test.** `five_running_copies_that_await_each_rotation_come_to_rest_within_a_minute`.

**Still open.** On the command line, four copies each rotated and edited three times. In three runs, 4 or 5 of the 12 rotations exited with 3 after 20 to 30 s, against 4 before the fix. No edit was lost.

It needs another member who is offline. We ran those commands again on the real programs before the release of 0.7.0. In a group of one user, all 96 took at most 0.3 s.
With an absent second member, 4 of an admin's 12 edits timed out after 20 s, and its rotations took up to 7.5 s. As an editor, 3 of 12 rotations and one edit timed out.

The simulator shows two waits. Rotations take up to 11 s, since copies that are left behind must [reset the group in turn](../copies-that-reset-in-turn.md). `four_running_copies_rotate_promptly_with_nobody_else_online` is expected to fail for that.
And every edit that timed out there was saved, but its board was not synced. Each board synced once the copies and the other member had been online together.
We take it that the copy lacked the key of an epoch in which a twin had written, which is what a rotation is for. The editor's timeouts did not show in the simulator. Its commands ended 10 s apart, which is the rate of a spent allowance.
