# What became of the known bugs of 0.4.0

A model drew a list of 52 entries from the project's own records at 6dba9c2, and numbered them K1 to K52. This page says where each stands. "Open" means that the README's [known issues](../README.md#known-issues) list it.
"Cannot hold" means that the [guarantees](../docs/guarantees.md#what-cannot-hold) give a reason. "Not examined" means that nobody has tried to mend it or has checked that reason again.

| | Entry | State |
|---|---|---|
| 1 | Devices end a run without saved edits | [The lab miscounted](bugs/lab-counts-only-events.md). Its seed has not been run again since the lab was mended. |
| 2, 3 | Moves destroy a shard, and `--wait` passes too soon | [Fixed](bugs/ops-k2-three-moves.md) |
| 4 | Two users confirm a wrong snapshot | Cannot hold. Keeping the history for longer was not examined. |
| 5 | Work is not sent again after a restore of all five | [Fixed](bugs/ops-k5-restore-all-five.md), but for what only viewers hold |
| 6 | Both signers lose an edit | Cannot hold |
| 7 | Damage to a device's store | [Fixed](bugs/client-k7-damaged-key.md), but for damage that leaves no trace |
| 8 | Two replacements of the recovery key | [Fixed](bugs/member-k8-two-replacements.md) with honest relays, and open with a liar |
| 9 | A device loses an edit that it has shown | [Fixed](bugs/client-node-kill-loses-shown.md) for a killed process. A power cut is listed under what cannot hold, though the reason is a cost. |
| 10 | Durability under real disk faults | Not examined |
| 11 to 14 | "Synced" without a saved edit | [Fixed](bugs/member-k12-synced-without-edit.md) where four sound relays answer |
| 15 | A removed writer's edit appears minutes later | [Not reproduced](bugs/pending-edit-appears-at-a-second-removal.md) |
| 16 | Older wrong answers without a proved cause | Not reproduced. The 2,000 differential histories have not been repeated. |
| 17, 18, 23 | Overload does not end | Open. They have not been run on real processes again. |
| 19 | Single commands never trim | [Fixed](bugs/data-orphan-snapshots.md) |
| 20 | A member stops changes by proposing twice | [Fixed](bugs/member-proposes-twice.md) |
| 21 | One relay fills the others | [Open](bugs/one-relay-fills-the-others.md) for disks, and fixed for memory, quotas and the reserve |
| 22 | Crafted Yjs updates | [Fixed](bugs/merge-k22-text-in-array-hangs.md) for crashes. One hang, and the order of items, are open. |
| 24 | Trimming stops, and viewers wait | [Mostly fixed](bugs/trimming-stops.md). The viewer's wait is open. |
| 25 | Unbounded growth | Partly fixed. Directories and inboxes are open. |
| 26 | Smaller hangs | Its script has a thin margin. Most of the smaller items were not examined. |
| 27 | A removed device reads at a heal | [Fixed](bugs/removal-meets-a-heal.md) in scripts and in three loads on real processes. The audit's rig has not been run. |
| 28, 29 | Late and lying relays, and the old key | [Narrowed](bugs/late-relay-serves-a-removed-device.md), and open |
| 30 | A revoked device gets a seat in a race | Cannot hold. Not examined. |
| 31 | A thief's seat from before the upgrade | Fixed |
| 32 | One lying relay forks a group | [Fixed](bugs/one-liar-can-fork-a-group.md) for a colluding member. The rest cannot hold. |
| 33 | The federation's keys | [Two cannot hold](bugs/weak-points-of-the-federations-keys.md), and the key for tokens is open. |
| 34 | A thief's powers | Its refused revocation no longer wins in a group. Its allowance is open, and the rest cannot hold. |
| 35, 36 | Links, and delays by one member or relay | [Open](bugs/limits-of-seats-and-links.md) for members. A relay can no longer hide closed boards. |
| 37 | Admission and clocks | Cannot hold. Not examined. |
| 38 to 40, 43, 45 | Stalls past 3 s | Open, some shorter in the simulator |
| 41, 51, 52 | Scale, slow links and untested steps | Not examined |
| 42 | A key rotation stalls editors | The node is out for 0.85 s in place of 2.5. The stall itself was not reproduced. |
| 44 | Four full disks | [Fixed](bugs/four-full-disks-hide-edits.md) in the simulator |
| 46 | A slow committer | One case is fixed, and the others were not reproduced. |
| 47, 48 | A lone reboot, and four relays for a change | Cannot hold. Not examined. |
| 49 | Exceptions to "nobody else online" | Partly fixed |
| 50 | Changes without an outcome | Fixed for tabs. The rest is open. |
