# A keystroke waited for 2,000 files

A model tester added 2,000 files at once, and a keystroke on another board waited 14 s. Edits pass the calls that wait in the worker, unless one of those names their board. The `whenSaved()` of the keystroke before was such a call, and stood behind all the files.

An edit now waits only for calls that read or change its document, or its group's members. The test is “nor does a keystroke wait behind the files of its own board” in `web/tests/proportion.test.ts`. It costs nothing.
