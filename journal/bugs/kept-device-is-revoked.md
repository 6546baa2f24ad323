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
