# Short visits left snapshots that nothing freed

A model tester of 6dba9c2 found it, while testing data and storage. Reading a board of 0.6 MB with 240 single commands took it to 17 MB at every relay, for good.

**Cause.** A snapshot's chunks were stored in the outbox, but its notice lived in the open board's memory. Each visit finished the last one's upload and began another, and relays free only what a notice names.

**Fix.** The notice is stored with the chunks (`Table::Draft`). The next visit posts it and takes no new snapshot meanwhile.

**Test.** `space::a_snapshot_whose_upload_outlasts_a_restart_gets_its_notice`.

**What remains.** Snapshots that are orphaned already stay, as does one whose author never opens the board again, loses its rights or rebuilds the board in mid-upload. Freeing those needs a rule at the relay. Commands still do not wait to confirm a snapshot.

**Cost.** One row for each upload.
