# Each member who came with a copy of a board uploaded all of it

**Found by** a model tester of 0.5.0.

**How it showed.** Four members opened a board of 4 MB for the first time, each with the same content already in the `Y.Doc`, and sent 20 MB between them.

**Cause.** A writer's document was compared with the device's own copy, which was still empty.

**Fix.** The host holds back a loaded update of 64 KiB or more while it reads the board for the first time, and then takes only what is new. The state is `saving` meanwhile.
It gives up waiting, and stores and sends everything, when relays are out of reach, after 30 s, or when the document is edited or its provider ends. Holding later edits too would have kept typing off the disk.

**Tests.** `web/tests/preloading.test.ts`.
