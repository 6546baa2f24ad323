# A device that was away for long may never learn whether its change happened

This was a stated limit of 0.4.0. It is fixed only for changes to a user's devices.

**How it shows.** A device sends a change and goes away before the answer. The group goes on for 256 epochs, and relays drop the one that decided it. The change then ends with an error which says that its outcome is unknown.

**Cause.** The roster keeps an outcome for 256 epochs, and a device that skips to a checkpoint sees nothing else.

**What changed.** A revocation, and the seats of a link code or a recovery key, do no harm twice. They are now [signed again, or count as done](record-revocation-reported-refused.md).
For the rest, chapters would have to keep every outcome for good. That was not tried.

**Test.** `a_device_that_was_away_for_long_learns_that_its_change_was_committed`, which is expected to fail.
