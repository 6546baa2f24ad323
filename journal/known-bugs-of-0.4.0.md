# What became of the known bugs of 0.4.0

A model drew a list of 52 entries from the project's own records at 6dba9c2, and numbered them K1 to K52. This page says where each stands. "Open" means that it was among the [known issues](../docs/known-issues.md) when this was written.
"Cannot hold" means that the [guarantees](../docs/guarantees.md#what-cannot-hold) give the proof, which [a reviewer has checked](which-limits-have-a-proof.md). A few entries named no failure, only a gap in the evidence or a missed target of speed, and say so.

| | Entry | State |
|---|---|---|
| 1 | Devices end a run without saved edits | [The lab miscounted](bugs/lab-counts-only-events.md). One valid run of its seed since, on a quiet machine, had no violation. |
| 2, 3 | Moves destroy a shard, and `--wait` passes too soon | [Fixed](bugs/ops-k2-three-moves.md) |
| 4 | Two users confirm a wrong snapshot | [Open](bugs/wrong-snapshot-destroys-history.md) |
| 5 | Work is not sent again after a restore of all five | [Fixed](bugs/ops-k5-restore-all-five.md), but for what only viewers hold |
| 6 | Both signers lose an edit | A writer that has read it hands it in, and for a viewer that is [open](bugs/viewer-cannot-hand-in-an-edit.md). Without any reader it cannot hold. |
| 7 | Damage to a device's store | [Fixed](bugs/client-k7-damaged-key.md), but for damage that leaves no trace |
| 8 | Two replacements of the recovery key | [Fixed](bugs/member-k8-two-replacements.md), also with a liar, and for [a late lock or a backup](bugs/late-lock-throws-out-recovered-device.md) that finishes a refused one. |
| 9 | A device loses an edit that it has shown | [Fixed](bugs/client-node-kill-loses-shown.md) for a killed process, and [open](bugs/power-cut-takes-a-shown-edit.md) for a power cut or a killed browser |
| 10 | Durability under real disk faults | A gap in the evidence. Tests of damage since found and fixed [a fork](bugs/core-flipped-bit-forks-group.md) and [failed repairs](bugs/reports-damage-not-repaired.md), and `audit/syncs.py` holds. No real disk has lost power, and no test makes the kernel lose a page. |
| 11 to 14 | "Synced" without a saved edit | [Fixed](bugs/member-k12-synced-without-edit.md) where four sound relays answer |
| 15 | A removed writer's edit appears minutes later | [Not reproduced](bugs/pending-edit-appears-at-a-second-removal.md) |
| 16 | Older wrong answers without a proved cause | Not reproduced. The 2,000 differential histories have not been repeated. |
| 17, 18, 23 | Overload does not end | [Fixed](bugs/full-lines-stay-full.md) for full trunks, on real processes. A very large overload, or one of the devices' lines alone, clears slowly, which is open. 23 has not been run there. |
| 19 | Single commands never trim | [Fixed](bugs/data-orphan-snapshots.md) |
| 20 | A member stops changes by proposing twice | [Fixed](bugs/member-proposes-twice.md) |
| 21 | One relay fills the others | [Open](bugs/one-relay-fills-the-others.md) for disks, and fixed for memory, quotas and the reserve |
| 22 | Crafted Yjs updates | [Fixed](bugs/merge-k22-text-in-array-hangs.md) for crashes, and for [the order of items](bugs/crafted-orders.md). One hang is open. |
| 24 | Trimming stops, and viewers wait | [Mostly fixed](bugs/trimming-stops.md). The viewer's wait is open. |
| 25 | Unbounded growth | Partly fixed. Directories and inboxes are [open](bugs/directories-only-grow.md). |
| 26 | Smaller hangs | [See below](#the-smaller-hangs) |
| 27 | A removed device reads at a heal | [Fixed](bugs/removal-meets-a-heal.md) in scripts, in loads on real processes, and in three of the [rig's heals](rig-beside-other-work.md). |
| 28, 29 | Late and lying relays, and the old key | Fixed for [a relay that is up to 2 s late](bugs/late-relay-serves-a-removed-device.md), and for [a liar](bugs/liar-keeps-a-sender-on-the-old-key.md) but for a few seconds |
| 30 | A revoked device gets a seat in a race | [Fixed](bugs/liar-seats-a-revoked-device.md) for a liar with a colluder. The race itself, and a liar beside two relays that have not heard, cannot hold. |
| 31 | A thief's seat from before the upgrade | [Fixed](bugs/restart-in-migration-leaves-a-thiefs-seat.md) |
| 32 | One lying relay forks a group | [Fixed](bugs/one-liar-can-fork-a-group.md) for a colluding member. The rest cannot hold. |
| 33 | The federation's keys | [Two cannot hold](bugs/weak-points-of-the-federations-keys.md). The key for tokens is open, and so is some [evidence under retired keys](bugs/retired-keys-still-sign.md). |
| 34 | A thief's powers | Its refused revocation no longer wins in a group. It can no longer keep a recovered device waiting by spending the allowance. The rest cannot hold. |
| 35, 36 | Links, and delays by one member or relay | [Open](bugs/limits-of-seats-and-links.md) for members. A relay can no longer hide closed boards. |
| 37 | Admission and clocks | Tokens that name no user are [open](bugs/one-token-admits-any-number.md). A lone node's date cannot hold. There has still been no outside audit. |
| 38 to 40, 43, 45 | Stalls past 3 s | Open. [Two causes](bugs/a-second-cut-stalls-editors.md) of 38 are fixed. |
| 41 | The whole peak | A gap in the evidence, which remains. The README says what was run. |
| 42 | A key rotation stalls editors | The node is out for 0.85 s in place of 2.5. The stall itself was not reproduced. |
| 44 | Four full disks | [Fixed](bugs/four-full-disks-hide-edits.md) in the simulator, and [open on the rig](rig-beside-other-work.md) |
| 46 | A slow committer | [One case is fixed](bugs/change-waits-at-a-second-relay.md). The others did not show in 14,000 [fresh seeds](checks-that-were-loosened.md), which is too few to rule them out. |
| 47 | A lone reboot | [Cannot hold](bugs/lone-reboot-passes-no-edits.md) without hardware that counts boots |
| 48 | Four relays for a change after a reboot | Cannot hold |
| 49 | Exceptions to "nobody else online" | A removed writer's edits with two relays in reach cannot hold, and nor can a copy that its twin has left behind without a majority. The promise does not cover a single relay. |
| 50 | Changes without an outcome | [Fixed](bugs/takeover-rejects-change-that-happens.md) for tabs, for a race for a link code, and for [a new group that was refused](bugs/member-create-with-stale-directory.md). A [long absence](bugs/outcome-unknown-after-long-absence.md) is open. |
| 51 | Slow links, and going home | Missed targets of speed, which the [figures of earlier commits](figures-of-0.6.md#figures-of-earlier-commits) list. Scripts such as `a_crowd_goes_home_a_few_at_a_time` pass, and the storm has not been run again. |
| 52 | Untested steps and platforms | A gap in the evidence. The systemd lines and Safari are still untested. |

## The smaller hangs

| Item | State |
|---|---|
| A script of stalls failed once. | [Nothing hung](bugs/stalls-under-heavy-load.md#a-script-that-failed-once), but its margin is thin. |
| `audit/stale.py` and `audit/syncs.py` once did not end. | Both hold. One run of `stale.py` on a busy machine waited for a node that could not start, because another program had taken its port while it was stopped. That supports the guess of the time. |
| A removed device with a closed board never heard of it. | [Fixed](bugs/liar-hides-closed-boards.md) |
| Answers about epochs could close a trunk. | [Fixed](bugs/epochs-overflow-a-trunk.md) |
| A seat stayed unknown after disputed revocations. | [Fixed](bugs/member-disputed-revocation-keeps-seat.md), and the simulator [no longer excuses it](checks-that-were-loosened.md). |
| `attachment(id)` waits for ever for a wrong id. | Cannot hold |
| A panic inside `Board::edit` stops the client. | It is no hang. Every wait ends with an error, as `closing_or_a_panic_in_an_edit_ends_every_wait` shows, and the app opens the client again. |
| A migration read its marker on every tick. | Fixed. The node remembers that it has ended. |
