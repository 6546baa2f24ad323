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

**What is left.** Where the copy cannot run, a tab's second worker still needs the server or the browser's cache.

**Tests.** The two in `web/tests/tabs.test.ts` that end in "without the app's server". Two older ones there counted a page's workers to find the host, and now ask whether its one worker runs the device.
