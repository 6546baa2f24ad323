# In Node.js, a folder's second client cannot add a `Blob`

**Found by** a model tester of the package. **It is open,** and no fix has been tried.

**Cause.** The call goes to the first client over a `BroadcastChannel`, which in Node.js refuses a `Blob`. The client could read the bytes first, but `close()` and the save state must then wait for that.

**Test.** "a folder’s second client can add a Blob", in `web/tests/node.test.ts`, which is expected to fail.
