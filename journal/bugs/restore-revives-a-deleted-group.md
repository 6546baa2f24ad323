# A restore of all five relays brought a deleted group back

**Found by** a model tester of 4e2fea6b, on the real programs. Release 0.6.0 has it too.

**How it showed.** An admin deleted a group after the backups. Her `sync` exited with 0, and members went on reading and editing the board.

**Cause.** A device hands epochs back when a relay names an older one. Nobody follows a deleted group, so no relay ever did.

**Fix.** For 90 days after a deletion, a device that has not cleared the group fetches its last epoch in each session. A relay that is behind says so, and is handed the rest.

**Test.** `a_deletion_is_handed_back_by_a_device_that_only_connects`.

**Cost.** One request and one small epoch in each session, for each such group.
