# A tab could not store its edits once the app's server was gone

**Found by** a model tester of 0.5.0.

**How it showed.** With two tabs open, the app's server went down and the first tab closed. The second stayed writable, its edits stayed `saving`, and they died with it.

**Cause.** A tab fetched the worker and the WebAssembly only when it got the host's lock. A single tab had the same fault after a freeze or a full disk, since both end its worker.

| Option | Why not, or why |
|---|---|
| Tell apps to cache the files as immutable | A cache may drop them, and it is only advice. |
| Restart the device inside one long-lived worker | A frozen tab must terminate its worker to free its transaction, and a trap spoils the instance. |
| Load one worker ahead | It works under any content security policy, but only once. |
| Make workers from a copy of the script | It works any number of times, but not if the policy forbids `blob:` or the bundler has split the script. |
| **Both of the last two** | `open()` waits until the tab's first worker has loaded. That hands its two files to the page, and later workers are made from those, or else from the server. |

**Cost.** A waiting tab has an idle worker, and each tab keeps two blobs. The store is now claimed after the WebAssembly has loaded, and not meanwhile.

**Where the copy cannot run,** one freeze was still enough to leave a tab without a worker. A page now tries its copy once as it opens, which costs the start of a script without the WebAssembly.
If that fails, it keeps a second worker loaded. It also no longer ends its last one at a freeze, since [another tab can have that done](frozen-worker-holds-the-store.md) when it needs the store.

**What is left.** If that one fails or is deposed too while the server is away, the tab cannot run the device. A browser has no other way to make a worker, and the bindings allow one instance in each.
`nor does it need the server for that` makes the last worker fail, and is expected to fail. A script that a bundler has split was not tested.

**Tests.** The two in `web/tests/tabs.test.ts` that end in "without the app's server". Two older ones there counted a page's workers to find the host, and now ask whether its one worker runs the device.
