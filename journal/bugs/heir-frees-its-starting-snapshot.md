# An heir freed the snapshot that its retained records start from

Found by a fresh seed of the runs with wrong snapshots, 106000087. After an objection, two writers never got a saved edit back, and two days later it was erased.

A relay that refills an empty disk makes all its trims within one period. It keeps every record, and frees the snapshots in between as needless. Its peers then erased their oldest trim, and kept one of those snapshots as their start.
When the refilled relay's shard moved, the heir pulled from a peer first, and so began after the oldest records. Its keeper then told it of every blob that it had freed, and the heir freed its only start.

Our first guess was that a rebuilt board had merged an old round's snapshot at a lagging relay. Printing what each relay offered showed that no new round had ever been confirmed.

A snapshot that is freed only because this node has the records under it is now marked so, and an heir is not told of it. The heir gets that snapshot only from a peer that still needs it.
The test is `an_heir_that_begins_where_its_peers_do_keeps_the_snapshot_which_its_keeper_did_not_need`. A second one shows that writers at relays with different starts agree on a new round, which needed no fix.
