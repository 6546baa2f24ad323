# Votes gathered through an emptied disk forked a group

**Found by** a model tester, before any release had it.

**How it showed.** Shards came back from a node that had voted and lost its disk, while another relay moved from a crashed node. One epoch got two certificates, and a confirmed removal was undone.

**Cause.** The emptied node claimed to have all its votes, since three relays knew of no earlier life of it. They had dropped that life for a later one.

**Fix.** Gathering is [undone](../gathering-votes.md#why-it-was-undone). A disk answers only for votes that it has a record of holding.

**Test.** `no_short_sequence_of_maps_lets_an_emptied_or_restored_disk_answer_for_lost_votes`.

**Cost.** [A shard that moves back during its handover](shard-moved-back-never-votes.md) waits again, as in 0.6.0.
