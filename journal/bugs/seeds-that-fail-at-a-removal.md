# Six of 3,000 fresh seeds failed around a removal

**Found by** a sweep of seeds 6,400,000 to 6,403,000 at 1d26e1b. Seeds 6,200,000 to 6,203,000 had all passed at 57f97db, before members entered a removal's epoch at once, and before the checks of removal ran with a liar. There were two kinds.

## A device seemed to skip the epoch before a removal (6401345, 6401897)

**Wrong guess.** Events wait for a removal's release, so one might be lost or overtaken on its way to the app. No app ever saw the gap.

**Cause.** In both seeds the device's store failed in the turn that brought the two epochs. A failed turn drops its events, but the device still listed the withheld one as due, and the simulator's checks read that list. A failed device gives no further events, so the list was wrong.

**Fix.** A device that fails forgets what it was withholding.

**Test.** `a_device_whose_store_fails_has_no_word_of_a_removal_left_to_give`, in `crates/sim/tests/edits/old_keys.rs`.

## A removed device read edits beside a liar (6401917, 6402449, 6402788, 6402881)

**Cause.** In all four the sender was at the lying relay, which had not passed the removal on. So the sender used the old key, and the liar handed the records to the removed device. No honest relay handed over anything. The edits were made from 60 ms to about 10 s after the honest relays knew.

**The check was wrong.** It speaks of what honest relays hand over, but it blamed them for all that the removed device held. No design could pass it: a sender cannot know of a commit before the news has had time to reach it, and its own relay decides when that is. The check now leaves out only the edits that existed when a liar last served that device. At 6dba9c2 it was off in every run with a liar.

**Its review.** Another model found that excuse too wide. Any page of any of the group's topics, even an empty one, excused every edit made so far.
The check now excuses only the edits in records that the liar handed to that device, and those made before it handed over part of a snapshot, whose contents the check cannot see.

**What is left** is [how long a liar can keep a sender on the old key](liar-keeps-a-sender-on-the-old-key.md).
