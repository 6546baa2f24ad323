# An edit was saved at two relays that lacked its epoch

A model tester found it, while checking a record of clients' requests against the promises.

**How it showed.** Two relays missed eight changes, and were then the only ones up. `board set` exited with 0, and a connected member that had missed the same changes could not read the edit until a third relay returned.

**Cause.** The author handed a stale relay one epoch for each round trip, and its edit did not wait for that. The command ended midway.

**Fix.** It hands over all that it keeps, up to 256 KiB, in one request that leaves before the edit. While two relays are out of reach it keeps 256 epochs, and not 16.

**Options.** Holding edits back until the relay confirms the epochs would give a liar one more way to hold them up.

**Test.** `stale_relays::an_edit_that_two_stale_relays_have_saved_can_be_read_there_without_its_author`.

**Cost.** A device stores up to 240 more epochs of a group, until its first epoch after the outage. Epochs past the 256 KiB follow as the relay takes them. A [later fix](fixcore-carry-with-one-node-down.md) has done away with both numbers.
