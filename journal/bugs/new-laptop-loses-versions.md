# A user who replaced its devices lost its versions

**Found by** a model tester of 230106d0.

**How it showed.** A member linked a new laptop and revoked the old one. Its list of versions was then empty, and relays refused them. A sole admin lost them for everyone.

**Cause.** A user's joining was the epoch of its oldest seat that still existed. The same date decides which records a member may fetch to object to a snapshot, and which held attachments it may read.

**Fix.** `roster/tenure.rs` answers for devices and relays alike. Under [version 5](../rules-version-5.md) the roster keeps the epoch. Under older rules it is worked out from the admissions that the roster still lists and from its past writers, which gives access back in existing groups. Only a user who was for a time without any device that could write, and joined over 256 epochs ago, is still dated too late there.

**Tests.** `a_user_keeps_its_versions_when_it_replaces_its_devices_until_it_is_removed`, `older_rules_prove_a_writers_joining_and_newer_ones_keep_everyones`.

**Cost.** About 34 bytes in the roster for each member that has lost a seat.
