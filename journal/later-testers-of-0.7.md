# The later testers of 0.7

Eight more model testers had builds from 290c7358 onwards, under the same rules as [the first seven](testers-of-0.7.md). The machine was heavily loaded, so their timings prove little.

| Tester of | Code | Finds |
|---|---|---|
| A record against the promises | 290c7358 | 5 |
| The operator's tools, and the upgrade from 0.6.0 | 290c7358 | 8 |
| The package and the app | 290c7358 | 4 |
| The fixes in relays | e90e8a0a | 4 |
| The fixes in devices | Between the releases | 6 |
| The fixes in the app | Between the releases | 4 |
| The fixes of snapshots | 53958397 | 3 |
| The fixes of syncing and the package | 769da979 | 2 |

Five fixes made worse bugs than they mended, and were undone: [dropping doubled copies](bugs/second-restore-drops-words.md), [gathering without a vouch](bugs/reboot-hides-a-dropped-voter.md), [a node that keeps its own map](bugs/sleeping-node-takes-the-map-back.md), [an assent without the value](bugs/blind-assent-seats-a-revoked-device.md) and [newer rules after a month](bugs/month-away-cannot-revoke.md).

**None of them had the commits after 769da979.** Those include prompt renewals beside a link, the reserve for small edits, and the end of a wait for an unknown attachment.

## A record against the promises

No saved edit was lost, and no group forked. Four finds were leaks, the worst [in plain use](bugs/board-opened-empty-is-never-renewed.md), and one was [a wrong export](bugs/export-drops-edits-proved-saved.md).

- A load through the SDK had 13 runs, 464 devices, 81,805 edits, 47,442 reads, 3,342 changes, 312 faults and 74 moves. In two runs a relay told two stories.
  Four of the tester's checks were wrong, and were corrected after they had fired. Five spoiled records all failed the checker.
- The command line played about 33,000 commands in 439 teams against an exact model, with 103 faults. All 19 failures were leaks, and three of those are not traced.

The record covered saving, syncing, members, removals, newcomers, and most of versions and attachments. It had no power cuts, tokens, mixed releases, npm package, slow lines, thieves or changed code. Latency, scale and making room under a quota were not checked.

## The operator's tools and the upgrade

The worst finds were [a refused add that committed](bugs/refused-add-commits-from-a-backup.md) and [a join that undid a leave](bugs/stale-join-undoes-a-leave.md). These held:

- Three runs had 23,693 commands of both releases against a model, while relays were upgraded, taken back, moved and wiped. A fault of the harness cut one short.
- Three runs had 11,125 commands beside about 60 actions by operators. One could not run its final check.
- Four clients in Node.js saved 1,155 edits through upgrades and three wipes. Twelve killed homes of 0.6 opened, and so did stores with unsent work.

Programs for the SDK of 0.6.0, S3, Firefox, `vouch`, expiring tokens, systemd, the container and certificates were not tried.

## The package and the app

This tester lost half its time. All four finds were in restores, and the worst [erased a shape](bugs/restore-and-back-defeats-undo.md). These held:

- The app passed 26 random histories in Chromium, and single scenes with stores of 0.6.0, with Firefox, and with demotions.
- No plain restore was wrong in Tiptap, BlockNote, Quill or Lexical, with 30 seeds each. A fifth of the seeds ended early.

Frozen tabs, full storage, encrypted stores, Slate and HTTPS were not tried.

## The fixes

| Part | What held | What was not tried |
|---|---|---|
| Relays | 48 rounds of forced moves, pauses, kills and wipes lost none of 816 changes and 924 edits. `audit/narrow.py`, `--first-boot` on lost disks and vouching passed. With five slow disks a change took 15 to 18 s, as before. | Buckets, a store that is 256 MiB behind, small disks and liars |
| Devices | 21 random trees of revocations matched a model. 8,199 edits survived 16 freezes or busy spells of tabs, and a store in Node.js 84 kills. 12 removals beside a restart leaked nothing. | A nearly full disk, Firefox, the SDK, raised allowances and real partitions |
| The app | Single scenes of restoring and Undo passed, and 39 of 40 random histories. All four finds came with [restores that name their originals](restores-that-name-their-originals.md). | Cut images, kept joins, rich-text editors, Firefox and faults |
| Snapshots | 69 teams matched an exact model, 25 of them under 64 kills and wipes. 6,525 steps in Yjs converged. On relays of 0.6.0, many of 77 teams ended early with leaks that fit the known one. | Offline restores, quotas, and devices of 0.6 on new relays |
| Syncing and the package | 163 visits during shredding lost none of 540 edits. At 128 kbit/s a reader was unsynced after 6.0 to 6.6 s, against 19.9 s before. An editor's offline add was refused. | Signed features, pauses for tokens, the reserve worker's takeover, and shredding in Firefox |

## The tests that were changed

Models that had not written the changes judged these by reading. A test that only lost its mark as expected to fail is stricter, and is not listed.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `an_attachment_whose_author_is_away_is_waited_for_without_a_fuss` | No. It showed what the manual of 0.6.0 promises. But it and `an_id_that_nobody_has_made_is_no_attachment` could not both pass, since a reader sees the same in both. | **No.** Every assertion is kept, but the board now names the id. The old case is now required to fail with `unavailable`, which is a known issue. |
| `so_does_one_under_a_small_quota` | It was expected to fail. | It is stricter, with the old quota and three more. |
| `one_relay_stores_an_unsaved_edit_once_…` | No. | Yes. It was only refactored, and is still expected to fail. |
| The wait for a premise under a full quota | Perhaps, since it wanted a save without room. | It was dropped, and is back with the demand that the edit stays unsaved. It now also checks that the edit is saved once there is room. |
| `a_link_that_is_used_just_after_a_deletion_…` | It was expected to fail. | It is stricter, with 2 s and 25 s for 60 s, an absent writer, and the deleter off. |
| The planted bugs `erased-records-are-news` and `share-renews-only-read-boards` | They no longer applied. | They plant the same kind of fault, but nobody has seen the new ones caught. |
| `a_vouch_finds_the_votes_on_the_way_…` | It demanded a recovery by the design that forked groups. | **Not for progress,** which now takes a vouch. It adds a check of safety, and three expected failures keep the demand for progress. |
| `nodes_keep_their_map_…`, and four tests that got their marks back | No, their fixes were undone. | They demand the same, and are expected to fail. The first no longer reaches its case with a stopped node. |
| `wire_format.txt` | Unreleased messages were removed or renumbered. | Yes. Two older messages have new random samples under their old tags. |
| `one_lying_operator_cannot_fork_the_keys` | Yes, it demanded that three valid endorsements fail. | It is sound but narrower, and missed [a find](bugs/endorsement-forgotten-by-new-node.md). A later refactoring changed no check. |
| `only_the_relays_own_key_can_give_an_order` | It was outdated. | No, but [a new test](bugs/guard-on-orders-had-no-test.md) has closed the gap. |
| `rotations::pass` | It was outdated. | The assertions are the same. Its `--unchecked` would hide an endorser that is down by mistake. |
| The mock in `a_bucket_needs_no_call_…` | Yes. | It is stricter. |
| `owners_recover_from_a_pause_…` | No. | It is harder, with a larger burst and every old assertion. |
| `a_dismissed_user_keeps_its_unsent_work_…` | Yes, it had a clear erase refused work. | It is stricter. |
| `a_refused_edit_whose_board_an_earlier_release_has_emptied_…` | No, but `set` no longer makes its dependent edit. | Yes. |
| `the_command_line_lists_waiting_changes_…`, and half pairs in `documents.test.ts` | Yes, they expected a false exit code and a loss. | Yes. |
| `a_mistyped_id_makes_no_board` | No. | **No.** `board show` of a mistyped id exits with 0, on purpose. |
| The absent device in `rule_versions.rs` | It asserted the rule that was undone. | **No.** It drops the case of an old device that is in use for six weeks. |
| `a_reader_objects_to_the_release_of_an_attachment_that_nobody_has_removed` | No. | **No.** It no longer covers a board with no edit that names the file. |
| "may not run a worker from memory" | No. | It is stricter for saving, but **no longer** plays a worker's restart from the server after a freeze. |
| Two restores in `deletion-model.test.ts` | Yes, they asserted that later words are dropped. | **Not quite.** A Redo with later words is no longer checked. |
| "words stand that are typed into a text…" | Yes, it demanded the link that [leaked to guests](bugs/restore-leaves-links-for-guests.md). | Yes. It checks another property in the same way, and a new test forbids the link. |
| "two restores at once bring text back once" | No, its fix [was undone](bugs/second-restore-drops-words.md). | It demands the same, and is expected to fail. |
| Two tests of the History panel | No, but they would now race. | Nearly. One calls a button's handler, and one of its waits now checks nothing. |
| `a_slow_reader_is_not_synced_…`, `leavers.rs`, the frozen tab under load and the browser's quota | They were too loose. | They are stricter. |
| `run_refusing`, `restore_after`, `keeping.rs` and Lexical's set-up | No. | Yes. |

## Leads

None of these is a confirmed bug.

### Seen once or twice

- Three histories of the command line leaked deleted text beside objections, on 290c7358. They were not replayed on later code.
- A minute after a liar's last fault, boards still said that it claims more. A calm sync took 20 s on a board that had had objections.
- A `join` never ended on a device whose link code had expired, and counted as unsaved work.
- Devices "declined to confirm a snapshot" 56 times in four runs with no liar.
- A user who was added and removed before its device joined could not clear the group after a discard.
- After a thief's `revoke A --keep C`, a pardon of A no longer brings back the devices between A and C.
- A device of 0.6 that has lately made a link code times out in `sync` in a group under the newest rules, and is not told to upgrade.
- Concurrent edits deleted whole blocks in BlockNote, and Tiptap lost marks on hard breaks. These look like the bindings' faults, but had no control.
- In the app, undoing two restores left two labels on a box, and a viewer gets another banner each time that it opens an editor's link.
- One run of `audit/narrow.py` stalled for 13.7 s in its calm phase.
- Shredding began anew after 4 of 54 visits.
- One build failed `a_typists_edits_merge_while_receipts_are_late_…` with 22 records for 20, and the next passed it.

### From reading

- A share may skip a board that only other relays list, if the proving fetch at a lagging relay is empty (`look_for_proof`).
- Over 256 unknown strings of 64 digits can crowd a real attachment out of a version.
- A viewer whose editor tidies the document costs a round of witnesses up to once a second.
