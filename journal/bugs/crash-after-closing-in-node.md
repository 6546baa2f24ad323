# Closing a client could crash Node.js

A model tester found this before the release, when one run of a test ended with `SIGSEGV`.

On a loaded machine, all of ten processes that opened and closed new devices in a loop crashed within 40 s. Three that ran release 0.5.0 for 20 s did not.
A debugger showed a thread at an address that was no longer mapped, and no LevelDB among the loaded libraries. Node.js unloads a native module when the last worker that uses it ends, and LevelDB's thread for compactions never ends.
The likely reason that it is new is that `close()` now waits for the shredding that a start begins, so the worker ends just after a compaction, when that thread may not be asleep yet.

The thread that starts the worker now loads the module too, which keeps it loaded. If that thread is itself a worker, it also opens the library with `RTLD_NODELETE`. That was run only on Linux, and Windows has no such flag.
A new store is also no longer shredded at its first start. That compaction raced the first edits, and made "damage at the end of the log is reported" fail by chance.

Tests: "LevelDB stays loaded once its worker has ended", and the one after it. The crash itself depends on timing, so the test checks its cause.
