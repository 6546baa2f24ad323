# Short visits left snapshots that nothing freed (partly open)

A model tester of 6dba9c2 found it, while testing data and storage. Reading a board of 0.6 MB with 240 single commands took it to 17 MB at every relay, for good.

**Cause.** A snapshot's chunks were stored in the outbox, but its notice lived in the open board's memory. Each visit finished the last one's upload and began another, and relays free only what a notice names.

**Fix.** The notice is stored with the chunks (`Table::Draft`). The next visit posts it and takes no new snapshot meanwhile.

**Test.** `space::a_snapshot_whose_upload_outlasts_a_restart_gets_its_notice`.

**The tester's script still fails.** With the fix the board was trimmed during the visits and the last attachment was taken, neither of which happened before. But the relay still reported 20.9 MB. In a shorter run it grew by 2.5 MB and then by 1.5 MB in 40 visits. The cause was not found. One lead is `Snapshots::make_room`, which forgets the oldest of over 16 unconfirmed snapshots without freeing it. Another is that freed space had yet to leave the store's files. An attempt to show it in the simulator, `space::short_visits_without_edits_leave_few_snapshots`, passes, so no test shows it.

**What else remains.** Snapshots that are orphaned already stay, as does one whose author never opens the board again, loses its rights or rebuilds the board in mid-upload. Freeing those needs a rule at the relay. Commands still do not wait to confirm a snapshot.

**Cost.** One row for each upload.
