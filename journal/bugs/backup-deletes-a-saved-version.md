# A backup in a full group deleted a saved version

**How it showed.** A model tester of 230106d0 found it. A backup from the midst of a version's upload was opened later, and the listed version was gone for everyone.

**Cause.** Relays refused the repeated upload for the quota. The backup gave its draft up by releasing the blob, as a deletion does.

**Fix.** A refused draft is given up [only after a fresh sync](../what-a-version-holds.md#giving-up-an-upload), and is just forgotten if that shows it listed. The design says which race remains.

**Test.** `a_backup_whose_upload_is_refused_leaves_the_listed_version_alone` in the simulator.

**Cost.** A refusal is reported one sync later.
