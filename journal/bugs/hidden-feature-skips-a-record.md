# A relay that hid a feature made a device skip a record

**Found by** the developers, while they designed [records of a later release](../records-of-a-later-release.md).

**Cause.** A device gave up a removed writer's unreadable record if it had all the federation's features, and it heard of those only from its own relay.

**Fix.** A board's witnesses sign for the features. The record waits until three relays that know of the removal name none that the device lacks. If two name one, the device reports that it is outdated.

A further field would break earlier releases' check of the signature, and the own relay could drop a separate message. So the features are a tagged entry among the snapshots' digests, in which earlier releases only look things up.
Devices of 0.6 do not look for it.

**Test.** `a_device_from_which_a_feature_is_hidden_waits_for_a_removed_writers_later_record`.

**Cost.** Nothing until a feature after `safeguards` is on, and then 33 bytes in each witness of a board. A board with such a record needs one more round.
