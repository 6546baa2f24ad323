# A half-read directory turned a new device down

**Found by** seed 184 of `membership/one_user.rs`.

**How it showed.** A device that had once been pardoned linked another, which never became the user's.

**Cause.** The new device read the thief's revocation a page before the pardon, and gave up its claim to the code in between.

**Fix.** A device gives up what it has signed only once it has read all that a majority holds.

**Test.** `a_pardoned_device_links_one_that_reads_of_the_theft_before_the_pardon`.

**Cost.** Such a refusal now waits for a majority.
