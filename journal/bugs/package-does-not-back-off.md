# The package dialled every node each second, and Firefox then kept it offline

**Found by** model testers, in 0.8.0.

**How it showed.** While five nodes answered 503 with `Retry-After: 10`, a device in Node.js dialled 135 times in every 30 s. In Firefox, nothing was saved for 20 to 60 s after an outage of over a minute had ended.

**Cause.** The package reported every failed dial as a plain close. The core takes a close before any sign of the node for a refusal that has cost nothing, and cancels its pause.
Firefox delays each WebSocket to an address that has failed by half as long again, up to a minute, and those dials drove all five delays up together.

**Fix.** A page cannot know why a dial has failed, so the package now says that it may have reached the node, and the core pauses. Node.js also passes on a 503 that it can read.
The device dials 10 times in the first 30 s and 4 in the next. After an outage of 190 s, Firefox saved an edit in 9 s.

We kept the quick redial for native devices, which know when no node has heard them. We did not vary the URL to escape Firefox's count, since an ingress may route by it.

**Cost.** After a long outage, the package takes up to 8 s to dial, and as long again for each relay that is still down. An idle device takes twice that.

**Tests.** `web/tests/backing-off.test.ts`.
