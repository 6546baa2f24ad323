# A move from a node whose bucket had failed never ended

**Found by** a model tester of 230106d0.

**How it showed.** `apply` stopped at the shard with an attachment, and no other operator could restart.

**Cause.** The heir left every blob to its keeper, which could not read it.

**Fix.** Once the keeper has answered without a blob, the heir takes it from the other relays. A keeper's status names its failing bucket and the way out. A blob that only the keeper lists still holds up the move, since the keeper would otherwise erase its last trace.

**Test.** `an_heir_takes_from_other_relays_what_its_keepers_bucket_cannot_supply`.

**Cost.** A keeper whose bucket takes over a second may have its blobs copied between regions.
