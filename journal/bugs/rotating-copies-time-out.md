# Running copies of a device that rotate its keys time out

**Partly open. Found by** a script in the simulator, and later by a model tester on the command line.

**How it showed.** Five copies that awaited each rotation were not synced after two minutes.

**Cause and fix.** Each copy's rotation outdated the others'. Copies now [share a rotation](../copies-that-reset-in-turn.md).

**Test.** `five_running_copies_that_await_each_rotation_come_to_rest_within_a_minute`.

**Still open.** On the command line, four copies each rotated and edited three times. In three runs, 4 or 5 of the 12 rotations exited with 3 after 20 to 30 s, against 4 before the fix. No edit was lost. This is not traced, and has no test.
