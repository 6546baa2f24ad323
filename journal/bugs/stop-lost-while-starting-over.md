# A node that was told to stop as it started over ran on

**Found by** a model, while it reran another case after the [handover](ops-k2-three-moves.md) was built.

**How it showed.** A script sent SIGTERM just after a new map, and waited for ever.

**Cause.** The signal came after the driver's last turn, so it was posted to a mailbox that nobody read before `exec`.

**Fix.** A flag records the signal, and once the store is closed the handler ends the process itself.

**Test.** `a_node_that_is_told_to_stop_as_it_starts_over_stops`. The window is a few milliseconds, so without the fix it need not fail every time.
