# Restored relays listed a version that was gone

**How it showed.** A model tester restored all five relays from backups. A later version was listed again, and nobody could read it.

**Cause.** A writer publishes the catalogue again with the board, and uploads again the blobs that it has cached. A version's maker kept no copy.

**Fix.** A version is stored like an attachment, and enters the cache once it is uploaded.
A writer publishes those that it lacks as drafts without a name. A listing from before the backups outranks that, and so does one from a writer that has the version. Leaving them out would free the attachments that they hold, and a named draft is ended once its maker has left.

**Test.** `its_maker_uploads_a_version_again_after_all_relays_are_restored_from_earlier_backups` in the simulator, and the test after it.

**Cost.** A device's own versions share the 256 MiB of its cache.
