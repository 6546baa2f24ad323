# A deleted version survived its opening

**Found by** a model tester, on the real programs, 6 times of 6. Release 0.6.0 has it too.

**How it showed.** One admin deleted a version offline, while another opened it to newcomers. The deletion was saved, the version stayed listed, and a newcomer read its deleted content.

**Cause.** An opening gives a version a second blob, and a deletion released only the blobs that its device knew.

**Fix.** A deletion also notes the version's id. No device of release 0.7 lists such a version, and the next writer that syncs releases its other blobs.

**Test.** `a_deletion_ends_a_version_that_another_admin_has_opened_meanwhile`. The tester's script now passes on the real programs, in both orders.

**Cost.** One more small edit, and about 22 bytes in snapshots for good. A note that ended with the board's last version would miss an opening that arrives after that.
