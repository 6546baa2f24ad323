# With one relay in reach, a newcomer could not open a board that had a new snapshot

**Found by** an unrelated patch, which shifted the timing of `one_relay_is_enough` so that it failed.

**How it showed.** A board's only writer had it trimmed, and later made a second snapshot. A second writer was added. With one relay left, that newcomer read nothing.

**Cause.** Once the writers have changed, a reader takes a snapshot only on two relays' word, which [endorsements](data-two-relays-one-missed-trim.md) carry. Relays signed those when they trimmed.
But they offer only the newest confirmed snapshot, so throughout its grace period they offered one that had none.

**Fix.** Relays exchange endorsements as soon as they see a snapshot confirmed. Each sends its own with its question, since the first to confirm asks too soon. We could have offered the older snapshot as well, but every subscriber would pay for that.

**Cost.** A few more signatures and row writes for each snapshot, at each relay.

**Test.** `one_relay_is_enough_while_a_newer_snapshot_awaits_its_trim`, which failed before the fix. It was not run on the real programs.
`a_board_keeps_few_snapshots_and_takes_one_that_includes_them` took every two offered records for a snapshot, and now counts only the notices.
