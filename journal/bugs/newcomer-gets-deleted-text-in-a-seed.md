# A newcomer got deleted text in seed 560001371

**Found by** a sweep of fresh seeds in the simulator, before the release of 0.7.0. It failed only in a build between commits 098f6bb0 and 884fe0df that had uncommitted changes, and passes at 098f6bb0, 4fc3d360 and e90e8a0a.

**The trace** is of that build. `safeguards` is off. The founder proposes its renewal at 24.05 s, and goes on with the add at 24.24 s, when a third relay holds the notice. Nobody confirms it before the newcomer has read the records, at 25.03 s.

**Cause.** Three things could end the wait for a confirmation. A first board is never hurried, and the 3 s had not passed. That leaves a confirmation which the sharer had read and relays did not name, as after the race of two snapshots at 10.7 s.
So it is [the same bug](share-skips-its-only-wait.md) as in moving seed 8, which 884fe0df has fixed. That build could not be made again, so the seed was not replayed with the fix.

**Test.** `without_safeguards_a_share_awaits_its_confirmation_although_the_last_did_not_count`.
