# With full storage, calls ran twice, were called void, or stopped all edits

A model tester filled Chromium's storage. After a takeover one `createBoard()` had made two boards, and a `trash()` undid a colleague's untrashing. A restore that all members had got was rejected as `interrupted`. A removal held back every later edit until there was room.

A call takes effect once because its start is noted in the same batch as its effect. The code assumed that nothing is sent before that batch is on disk, which holds for changes and not for edits, and titles and restores are edits. A killed tab had the same gap for a moment, with any amount of room.

A turn in which a call has begun now sends nothing until its writes are on disk. If those find no room, the worker starts again from its store, and the call is `interrupted` with no effect. While the storage is known to be full, such calls reject with `store-failed`, except those that free room. Edits go on as before.
We considered having the tab remember that its call has begun. The next host could then not tell whether the edit had reached a relay, so it could neither repeat the call nor report it.

The tests are in `web/tests/full-storage.test.ts`. It costs one commit of the store before a call's first frame, and a user with full storage cannot make a board, rename one or remove a member until there is room.
