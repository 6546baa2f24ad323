# A takeover saved what a buffer held later

**Found by** a model tester of 230106d0.

**How it showed.** Three files were added from one reused buffer while the host changed. All three had the last content.

**Cause.** The tab kept the arguments of a call by reference, and posted them again to the next host.

**Fix.** `Tab.call` clones the arguments of every call. An attachment is copied first, since its buffer may be shared memory.

**Test.** "the next host gets the bytes that an attachment had when it was added" in `web/tests/tabs.test.ts`.

**Cost.** One more copy of each call's arguments. Edits are not calls.
