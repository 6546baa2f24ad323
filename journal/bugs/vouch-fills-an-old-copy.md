# A vouch made an old disk pass for filled

**Found by** a model tester, by reading. A script confirmed the listing, and no loss was shown.

**How it showed.** After a vouch, a restored disk listed itself as having all its relay's records. An empty heir would count it among the three that end its repair.

**Cause.** With `safeguards` the votes of a vouched disk count only beside all other disks, but its records were marked as complete at once.

**Fix.** They are marked when the votes have been gathered, which waits for the records of all four other relays.

**Test.** `nor_does_an_old_copy`, in `membership/moves.rs`.

**Cost.** None. Until `safeguards` is on, a vouch counts unchecked as before.
