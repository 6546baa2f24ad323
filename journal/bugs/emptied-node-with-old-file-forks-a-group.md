# An emptied node with an old federation file forked a group

**Found by** a model tester, before any release had it.

**How it showed.** An emptied node first met a sibling that had missed maps too. Beside a second lost disk, one epoch got two certificates.

**Cause.** The node took the first map that it learned for current, and spoke for every tenure after it. It had lost the votes of one.

**Fix.** Gathering is [undone](../gathering-votes.md#why-it-was-undone). A disk answers only for votes that it has a record of holding.

**Test.** `no_short_sequence_of_maps_lets_an_emptied_or_restored_disk_answer_for_lost_votes` covers the kind, though without a stale sibling.

**Cost.** [A shard that moves back during its handover](shard-moved-back-never-votes.md) waits again, as in 0.6.0.
