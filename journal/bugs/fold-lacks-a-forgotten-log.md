# A device could make no snapshot after a relay had misnamed a retired log

**Found by** seed 560010255.

**How it showed.** An add never ended. Its author fetched the board's snapshot and records every 4 s, and gave each fold up.

**Cause.** A liar had passed one retired log off under another's name, and the device had stepped back in both. No relay names retired logs, so it never read them again. Each fold got them from its base, and then failed for having read more than it was to cover.

**Fix.** A new snapshot also covers the logs that only its bases know. Only folds that used to fail are changed, and it costs nothing.

**Test.** `an_add_ends_although_a_liar_has_made_its_author_forget_a_retired_log` replays the seed, which later changes of timing may lead past the case.
