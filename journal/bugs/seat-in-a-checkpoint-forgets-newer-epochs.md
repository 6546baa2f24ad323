# A device that took a new seat from a checkpoint forgot that there were newer epochs

**Found by** `a_sync_that_skips_to_a_checkpoint_goes_on_past_a_second_removal`, when commits became slower. The sync ended in epoch 13 of 22.

**Cause.** Taking a seat wiped what the relay had offered. The device then counted as current, and so could have sealed with the checkpoint's key, until its new subscription was answered.

**Fix.** The offer is kept. With only that, the sync ended at the second removal, because the relay's first answer had already ended the wish for it. That is [a bug of its own](record-readded-told-no-member-at-heal.md).
