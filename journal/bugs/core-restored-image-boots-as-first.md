# An image from before a node's first start voted with no memory

**Found by** a model tester of 6dba9c2, who tested the core.

**How it showed.** A relay was restored from a backup taken between `init-node --first-boot` and its first start, and rebooted. With two relays that had missed a commit, it forked the group.

**Cause.** The marker came back with the folder, and a first boot skipped recovery and repair. From inside, that image cannot be told from a real first start.

**Fix.** A first start now counts as a reboot (`Boot::Founding`): the node answers others from its empty disk, but votes and bears witness only once three relays have answered it.

**Test.** `an_image_from_before_the_first_boot_does_not_vote_with_two_others`.

A new federation now needs four relays up before it votes, and took about 0.2 s longer to be ready on loopback. One test sent a raw lookup in that time and never asked again, so whatever starts a cluster now waits until all five have met.
