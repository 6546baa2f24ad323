# In Node.js, a folder's second client could not add a `Blob`

**Found by** a model tester of the package.

**Cause.** The call goes to the first client over a `BroadcastChannel`, which in Node.js refuses a `Blob`.

**Fix.** In Node.js a client reads the bytes before it makes the call. The attachment counts as unstored meanwhile, and `close()` and `signOut()` wait for it. Browsers still post the `Blob`, which copies nothing.

**Test.** "a folder’s second client can add a Blob, and closing waits for it", in `web/tests/node.test.ts`.
