# Cut from simulator.md

These reasons and details left [the page](../../docs/simulator.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## The simulator

Each link, disk and machine draws from generators of its own, so one more packet leaves keys, ids and the other links' delays as they were.

`tessellate-lab sim` takes the same options. `--liars` and `--narrow` run only the seeds with a lying relay or a slow link.

`tests/stalling_seeds.rs` plays the usual seeds while one relay after another stalls, and `STALLING_SEEDS=A..B` chooses them.

## A seeded run

A failure prints which they were.

`tests/moving_seeds.rs` plays another kind of seed, in which any number of relays move shards at once while nodes restart, one disk is lost and writers are removed behind the movers' backs. It does so with single ranges, with scattered shards and with plans. `MOVING_SEEDS=A..B` chooses its range.

`tests/keys_seeds.rs` plays a third kind, in young and old groups. Users lose and revoke devices, restore backups, recover, leave, open dead links, and replace their keys in attempts that may be cut short, on devices that keep running or that make one call and exit.
Each outcome must match the roles, seats, title and recovery key that follow, each member's devices must get in, and each member's recovery key alone must read every saved edit. `KEYS_SEEDS=A..B` chooses its range.

`tests/space_seeds.rs` plays a fourth kind, with a quota of 1 MiB, long spells in which three relays are down or full, and writers that make one call and exit. Other seeds there pile up backlogs of several quotas, and both kinds are also played on boards that share the quota. At rest all work must be saved.
After edits enough for two more snapshots, no relay may store over three times what is live, plus 256 KiB. `SPACE_SEEDS=A..B` chooses its range.

`tests/undo_seeds.rs` plays a kind in which writers confirm wrong snapshots while hours pass, relays lose disks or move, and viewers join. One member objects within a day.
Days later every member, and a new one, must have every saved edit, and every relay an attachment that the wrong snapshots released. `UNDO_SEEDS=A..B` chooses its range.

`tests/edits/versions/seeded.rs` plays writers that attach, name and restore while hours pass. Each must get back the versions since it joined, with their attachments, and no others. `VERSION_SEEDS=A..B` chooses its range.

`tests/edits/spaces/trash.rs` plays purges that cross edits, attachments and faults. At rest no honest relay may hold anything of a purged board, and no device may call another one purged. `PURGE_SEEDS=A..B` chooses its range.

Attachments have a minute to go up or down. If a slow link needs more, they have its time for their bytes, a quarter more, and 15 s.

In a third of the seeds each group has several boards, and every check applies to each board.

Seeds stay within the tolerated faults, so a run with a liar loses no disk. Only `tests/beyond_bounds.rs` forks a group on purpose, and requires every device to report it and stop.

A third begin with the release's own features off, and in some all five relays block a user.

## Scripts

Calls that take a board accept a group's id for its first board, and `nth_board` names the others.
`World::settle` ends the faults and waits for rest, and `World::narrow_relay` gives a relay's devices one slow link to share.
`Setup::owners` and `World::closed_groups` make large worlds, and `tests/edits/at_scale.rs` has some with 32 owners a relay or a user in 2,000 groups. `group_of` calls `create_group_with`, or `create_group` if `TESSELLATE_SIM_FOUND_ALONE=1` is set. CI runs the scripts both ways, and half of the seeds take each.

`World::watch` only looks.

## Mixed releases

In a fifth of the seeds, nodes and devices move between this release and a later one at random. The later one adds messages, requests and fields to all that it sends, and has a further feature.
At the end some or all relays upgrade, and the feature must go on only if all five have. An edit from a device that was then too old must be saved once it has upgraded.
Scripts use `install`, `upgrade` and `turn_on`. A third of the seeds begin with the release's own features off, as an upgraded federation does, and `Setup::features` does that for a script.

## Blocked users

At the end of an eighth of the seeds that have no liar, all five relays block a user. Its next edit must stay unsaved, and must be saved once three have unblocked it.

## Checks

**An owned group enters an epoch.** Its owner is still an admin unless it has given that up, and only the owner has brought it back.

**A device takes its account for deleted, and all is at rest.** Its user has asked for that, and no honest relay has its directory or inbox.

**A record is sent or merged.** No plaintext travels, no key from before a known removal is used, nor by a device that has asked for one, no relay that knew of a removal hands on a later record, and boards with the same edits are equal.

**A snapshot is checked.** Unless a relay lies, writers that have the same inputs compute the same snapshot.

**An object is deleted, or all is at rest.** Only its owner deletes it. Each record of a blob is on the disk or in the bucket, unless a fault has taken it from there.

**The faults have ended.** Handshakes and traffic stay bounded.

**All is at rest.** Two members have the same list of boards, and a last edit makes just its board unread.
