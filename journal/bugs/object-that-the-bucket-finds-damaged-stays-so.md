# An object that the bucket itself found damaged was never written again

**Found by** a model tester of 230106d0.

**How it showed.** After a bit was flipped on MinIO's disk, readers were served by other relays, and the object stayed damaged with no alarm.

**Cause.** Only a 404 or wrong bytes counted as a loss. A store with checksums answers with an error.

**Fix.** Any failed read puts the object in doubt, so it is read again. After three failures while its folder can be listed, it is lost and is written again. Only a good read ends that doubt, since a key that may not read would otherwise pass for mended.

**Test.** `objects_that_the_bucket_itself_finds_damaged_are_written_again`.

**Cost.** One listing for each failed read. Without it an outage would have nodes pull objects from their peers in vain.
