# A change in flight at a takeover rejected, and still took effect

It was a documented limit of release 0.4.0, and is a wrong answer: an app that tried again could make two boards or two invite links.

**Cause.** A tab could not know whether the last host had stored its request, so it repeated only questions.

**Fix.** The host lists each call that must not happen twice, with what starting it returned, in the same batch as its effect. A tab sends every unanswered call to the next host, which resumes a listed one from the ledger of changes and starts any other.
That is safe because no change leaves the device before it is on disk, and a host that was replaced can write nothing. An entry goes when its tab has the answer, or has gone. `web/client/src/worker/started-calls.ts` has the list.

After a failure of the device, a call that is not listed rejects and says that it has no effect. Starting it again could fill the disk again, for ever.

We first thought of keeping the latest 64 entries with no word from the tab. A burst of more calls than that would then have run twice, which is worse than the bug.

**Test.** "calls that are in flight when another tab takes over take effect once, and resolve", in `web/tests/tabs.test.ts`.

**Cost.** One more small transaction for each such call. If a change has ended unanswered and its outcome has left the ledger before the takeover, the call rejects and says so.
