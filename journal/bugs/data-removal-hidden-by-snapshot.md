# A snapshot hid an attachment's removal that had yet to be sent

**Found by** a model tester of 6dba9c2, who was given stored data.

**How it showed.** A newcomer could still get the removed attachment, and relays never freed it.

**Cause.** A snapshot counts its author's unsent edits as merged, so whoever starts from it passes their records over unopened. The snapshot did carry the list of blobs that those edits release, and loading ignored it.
An edit that was made while the board was closed never got on that list at all.

**Fix.** Loading takes the list over, and opening a board fills it from the outbox. An attachment also counts as removed from the moment that it is on the list.

We thought of opening every repeat that has the length of a release, which would need no list. But a removed writer's repeat would then count on devices that read it early and not on others, and those could no longer confirm each other's snapshots.

**Devices that had already passed it over** learn of it by the next snapshot. One that has read all that a confirmed snapshot covers takes over its list of freed blobs, and a writer that confirms a snapshot
which lacks a removal sends that again. Reading every board afresh at the upgrade would have done too, at the price of a storm. Repeats are now [opened after all](signing-twice.md), and judged by the fences.

**Test.** `crates/sim/tests/edits/snapshots/removals.rs`. It costs nothing.
