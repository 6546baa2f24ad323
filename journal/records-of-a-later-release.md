# Records of a later release

## The problem

A device passed over a record that it could not parse, and took an edit with an unknown payload as an empty one. That was right while all devices were of one release, since every member skipped it alike.
With mixed releases, the older device would call the board synced without the edit. Two such writers would confirm a snapshot without it, and relays would then drop it for everyone.

## The options

| Option | Why not, or why |
|---|---|
| Wait for every record that cannot be read | One relay could put two bytes in its log, and no device would ever call that board synced or snapshot it again. No upgrade would help. |
| Wait only if the federation has a feature that the device lacks | Nobody can harm a device that is up to date. But the device then relies on having heard of the feature, from the relay that may be lying. |
| Tie payloads to the group's rules | Every member judges alike. But each new payload would need new rules, and relays' own kinds of record belong to no group's rules. |
| Wait if the device lacks a feature, or a present writer has signed the record | Chosen. A relay can forge neither, and a faulty writer is cured by removing it. |

The record stays among the waiting ones, which are stored, so an upgrade merges it with no second download. One flag of the replica, `has_unreadable`, is all that syncs and snapshots look at.

## What is left

A device that lacks a feature cannot check a relay's own kind of record, so a lying relay can keep a board unsynced for it until it is upgraded.
Witnesses that sign for features do not help there, since the feature really is on. They did end [the skipping of a removed writer's record](bugs/hidden-feature-skips-a-record.md).
Its test has the same two bytes in the same log as `a_device_that_lacks_a_feature_waits_for_any_later_record_until_it_is_upgraded`, which wants the wait, so no device can pass both.
The way out is a promise that no later release puts content in a record which no member has signed. Such a record would then hold up only snapshots, and syncs in which a removed writer's edit waits. We did not build that, since it binds every later release to spare a stall that an upgrade ends.

The four scripts in `crates/sim/tests/edits/unreadable.rs` cover both conditions and the fakes. The simulator has one release's code, so it is `scripts/mixed-releases` that merges a real later payload after an upgrade.

## The rule in full

A real record of a later release comes only with a feature that the federation has turned on. The device's own relay could hide a feature, so witnesses sign for those after `safeguards`. A device gives up a removed writer's record once three relays have named no feature that it lacks, and keeps waiting if two name one.
