# A test of a thief's inbox failed once in CI

**Found by** CI, on 4e2fea6b. The log had lost the message of `a_revoked_device_and_one_that_it_links_hear_of_no_new_group`.

**Cause.** The test sent one fetch for a device that it had made deaf to its directory, and waited for the answer. Such a device changes relays every few seconds, and a request that is under way then gets none.
Of 3,584 fetches that were sent in that way, 11 got no answer, and all the others were refused as they should be.
That is the only fault that we could show, and it may not be the one that CI met. The unchanged test passed over 330 times on a loaded machine, and also with pauses of up to 20 s between its steps.
We also guessed that the deaf device learns of its revocation from a lookup, but it did not in three tries.

**Fix.** The test asks until it has an answer, as a device does. It now asks for both thieves, and counts only a refusal that comes after the invitation, which is stricter.
