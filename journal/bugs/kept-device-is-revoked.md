# A device that was named to be kept was revoked

**Found by** a model tester of 230106d0.

**How it showed.** Two devices revoked one lost laptop. One spared the phone and so its tablet, and the other named the tablet. The tablet fell, and was told that its recovery key had been replaced.

**Cause.** Of two lists of spared devices only the common names count, though a name stands for all that it has linked.

**Fix.** The revoker [spells out](../true-outcomes.md#kept-devices) whom it spares, in names that the standing revocation shares. The change is refused with a reason if a kept device falls all the same. A device that no single revocation disowns is `Revoked`.

**Tests.** `a_device_that_each_of_two_revocations_spares_stays`, `a_revocation_that_cannot_keep_a_named_device_says_so_and_still_revokes`.

**Cost.** 32 bytes in a revocation for each device that a spared one has linked. One that names devices first reads the directory, if a majority is in reach.

**Later.** The device still fell if the second revoker knew neither it nor the first revocation, as when it was offline. Every list now names all the keys that lead to a spared device, so two lists that spare it always share a name.
The list is also signed at the call, since a restart used to lose the recovery key that had to sign it. A first revocation that release 0.6 made has no such names, and only a second revoker that has read it can make up for that.
The test is `a_device_stays_though_a_second_revoker_knows_neither_it_nor_the_first_revocation`. It costs one more revocation for each device between the lost one and a kept one.

**After a revocation by 0.6.** A second revoker did not read the directory first if it spared only its own chain, if it had no majority, or if its session was dead without its knowing.
One that spares more than itself now waits for a majority's answer, or without a majority for all that its own relay holds. That costs a round trip, and the test is `so_does_one_that_release_0_6_has_kept`.
It cannot name a device of which no relay in reach has heard, as `so_does_one_of_which_the_relays_in_reach_have_not_heard` shows. Waiting for a majority would narrow that to a race, but would leave a thief alone for as long as an outage lasts.
We [tried that wait](kept-device-is-revoked.patch). The second revoker then sent nothing for the 60 s that the test gave it in the partition, so the lost laptop stayed trusted there. A device that falls can be linked again, so we kept the prompt revocation.
A whole fix would judge a device by each list alone, in place of the names that they share. Directories have no versions, so relays and devices of 0.6 would then disagree with newer ones on who is revoked.
