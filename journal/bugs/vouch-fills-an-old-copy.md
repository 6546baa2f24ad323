# A vouch made an old disk pass for filled

**Found by** a model tester, by reading. A script confirmed the listing, and no loss was shown.

**How it showed.** After a vouch, a restored disk listed itself as having all its relay's records. An empty heir would count it among the three that end its repair.

**Cause.** With `safeguards` the votes of a vouched disk count only beside all other disks, but its records were marked as complete at once.

**Fix.** An owner's vouched shards count as after a reboot, so an empty heir counts them only once it has copied all four other relays.
Our first form left them as they were. A model tester then showed three vouched relays waiting for each other's repair for good.

**Test.** `nor_does_an_old_copy` and `vouches_end_the_repair_of_shards_that_were_forced_away_and_back`, in `membership/moves.rs`.

**Cost.** None. Until `safeguards` is on, a vouch counts unchecked as before.
