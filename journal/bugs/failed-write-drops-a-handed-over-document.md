# With full storage, a closed provider's edits were lost and called saved

**Found by** a model tester, on the real programs. Release 0.6.0 has it too.

**How it showed.** A browser's storage was full, and the app destroyed or disconnected a provider whose edit waited for room. A file that did not fit then restarted the device. `whenSaved()` and `close()` resolved, and the edit was gone.

**Cause.** A host whose write has failed must answer no call, so that the next host gets it. But it still counted as waiting for room, and so answered with a failure. The provider had handed its document over in that call, and took no note of the failure.

**Fix.** A disk that has failed no longer waits for room. If a handover fails all the same, the document counts as unsent again.

**Test.** `edits that wait for room outlast a restart of the device`, after each of the two calls.
