# The changed tests of 0.8

A model reviewer, who wrote none of the code, read the diff of the tests and checks from 1bf4b821 to 86e9b5ba, and then tried to break [changes during a restore](changes-during-a-restore.md).
It built no Rust, so the verdicts on Rust come from reading.

## Weaker, and mended

| Old test | New test | Verdict |
|---|---|---|
| `an_offline_edit_replaces_earlier_offline_ones_of_its_own_and_of_others`, `an_offline_edit_replaces_an_older_value_…`, and the other tests of postponed edits and markers | Tests of [the opposite rule](an-unsynced-set-yields.md), or none | Weaker. The rule was taken back, and the old tests are as they were. |
| The expected failures `an_offline_set_by_a_clock_that_is_a_year_ahead_…` and `nor_does_one_by_a_clock_that_has_jumped_offline` | None | Their known issue was dropped without their passing. Both are back, with its line. |
| `a_version_holds_the_attachments_of_its_time_until_it_is_deleted` | One more snapshot | It no longer showed that one fold frees the file. It now waits a second instead, and is as strict as before. |
| The expected failure `a_relay_that_is_cut_off_after_an_add_…` | It adds an admin. | The viewer's case was left without a test, and now has one that passes. |

## Loosened since they were written

These are new in 0.8.

| Old test | New test | Verdict |
|---|---|---|
| `a_standby_that_cannot_follow_watches_the_new_gateway` | `…_needs_no_trunk_and_still_notices_that_the_relay_has_failed` | **Weaker.** If only the gateway's node stops, the limit is 5,000 ms where it was 450. |
| `a_busy_node_is_shunned_for_its_own_cells_boards_only` | It accepts any other relay. | **Weaker,** after a failure. It demanded the nearest. |
| `a_device_that_is_sent_elsewhere_goes_to_its_standby_…` | It forbids dials only at the node that sent it away. | Right, since the device now dials a standby. |
| The simulator's check that a remover sends nothing under the old key | A device that is told that most owners are down is excused. | Weaker. The excuse lasts for the whole removal, and a lying gateway can give it. |
| Three scripts of `embargoes.rs`, and their helper | Other set-ups, for adds that wait for unsaved edits and for an earlier takeover | Their assertions stand. |

## As strict, or stricter

| Old test or check | New | Verdict |
|---|---|---|
| `the_share_follows_the_last_second` | None | Its mechanism is deleted. |
| Two tests in `starved_nodes.rs` of slowing batches for two relays | For three, and two must slow nothing | The rule has changed, and the limits have not. |
| `one_late_turn_changes_nothing_…` | `one_late_tick_changes_nothing_…` | The same figures, and one more case. |
| `a_relay_that_never_answers_pulls_…`, `four_relays_sync_a_board_whose_large_edit_…` | Their faults now happen. | Stricter |
| `a_seat_that_had_one_vote_before_a_revocation_…` | A pause forces the quorum that it needs. | As strict |
| The expected failures `edits_are_saved_promptly_while_far_more_come_…` and `nor_can_it_to_a_device_that_believed_it_…` | Three seeds, and the checker's message | Both still show their bugs. |
| Tamperers and meters | They must fire, unless excused. | Stricter. Every later excuse is in a new test. Whether one that is excused fired before the generators were separated was not checked. |
| The simulator's record of which owner serves a device | It is cleared at `StandBy`, not at `Hurry`. | It follows the gateway. |
| The simulator's slow processor | Peers' frames queue in a socket, and handshakes cost time. | It charges for more. But the scripts on starved nodes now run on a model that changed together with the code that they test. |
| `wire_format.txt` | Rewritten | Every old variant is still pinned. |
| The lab's `missing_edit` and `left_behind` | Split, with a fresh reader | The same conditions. A late board is still a violation. |
| A burst's light admins | Full devices | Stricter. The same devices are timed in every present workload. A bursting class with `full_share` below 1 would time more groups. |
| A silenced asker's change in `commit_ms` | `silenced_commit_ms` | Sound. Only that device's waiting change moves, and one that never ends now shows. Bursts cannot be compared with 0.7's. |
| A light guest after a skip | It counts from the snapshot's streams. | Stricter. A stream could start anywhere before, and a guest without a usable snapshot is no longer synced. |
| The audit, and the browser's tests | New paths, and more assertions | As strict |
| `.ci/run`, `scripts/test`, `web/scripts/test` | Lanes and nextest | Every old step runs, doctests too. With stubs for the tools, each of 25 commands was made to fail in turn, and the run failed each time. |

Scripts now run with the feature `teams` on, so their adds of editors take the new way. A federation that has only just upgraded takes the old way, which far fewer scripts now cover.

## Changes during a restore

A shape that comes back can bring deleted content with it, which a restore without the list leaves off the board. `swept.ts` copies every letter and change that went with the restore, or that “Before restoring” has, and cannot tell who else has deleted them.
Deleting words changes a text's width, so the deletion itself calls the old text back.

| Story | Outcome | Seen in |
|---|---|---|
| Bo deletes words offline and closes the board. Ada restores, and Bo's edit arrives. | **The words return, and a new guest reads them.** They stay after Bo reopens the board. | Chromium, model |
| The same, and a third page takes the shape from “Before restoring” | **The words return.** | Model |
| Bo's deletion is saved before the restore, and Bo closes the board. Cy, offline since before it, moves the text. | **The words return, and a new guest reads them.** | Chromium, model |
| Bo removes a link during the restore. | **The old link is in the document again,** though it does not show. | Model |
| Bo deletes the shape and Cy moves it during one restore, and a second restore comes before Cy's change. | The shape returns. A restore may overrule a deletion, but neither version had this shape. | Model |
| The first and third stories with Bo's board open, or a deletion that reaches the restorer first | The words end up deleted. | Model |
| A deletion of the whole shape, or its maker's Undo, beside another's move | It stays away. | Model |
| Undo and Redo of the restore, a deletion, and another restore | Nothing is doubled, and the deleted shape stays away. | Model |
| An offline move, while the restorer reloads and a viewer watches | The shape returns only when an editor next opens the board or syncs again. | Chromium |

The rescue has since been [taken out](changes-during-a-restore.md#why-it-was-taken-out), and tests check that such content stays away.
One way out is to bring no words back for a change that leaves the text's letters in doubt. Another is to have the changer's page write the shape again, from a state that has all earlier deletions. Neither was tried.

## From d584563d to 988af2a8

Another model reviewer read the later changes, commit by commit, and ran nothing. *Unlisted* means that the author had not named the change for review.

### Looser

| Old test or check | New | Verdict |
|---|---|---|
| `a_large_group_fills_its_tree_…`, with 300 users | 150 users | **Weaker,** after a failure. Recovery keys doubled the seats, and 300 users took 20 rotations where 19 are allowed. Only half as many devices now race to fill. |
| `an_early_proposal_beside_lost_and_old_disks` | `…_beside_wiped_disks` | Weaker, unlisted. The model no longer tried an early proposal beside a rolled-back disk, or one that is wiped twice. Mended in f45da784. |
| `the_first_edit_of_a_quiet_board_is_shown_and_saved_during_a_stall` | Saved within 300 ms, not 200 | Weaker, unlisted. A comment now gives the reason: the second signer is 196 ms away and back. |
| `a_bridged_edit_is_shown_only_with_its_signature_…` | Its tamperer may be idle. | Weaker, unlisted. The two forgeries would have passed with nothing bridged. Mended by counting what is bridged. |
| `an_undeleted_group_is_whole` | An absent member's edit is saved or still kept. | Weaker, unlisted. It had to reach everyone, and then a stuck edit passed too. Since 5c726df8 it must be saved or refused. The promise for such an edit was narrowed with its test. |
| The upgrade of `old_stores` | Up to two further epochs, and any fingerprint | Weaker. The fingerprint is not compared even if no epoch was added. |
| `devices_that_were_away_read_and_write_…` | They never rotate. | Narrower, after a failure. A rotation is a fair reason for an epoch, but returning with the default settings is no longer tested here. |
| `a_device_that_is_sent_elsewhere_gets_a_standby_…` | An edit shows in 450 ms, and the move may take 750 more. | Looser for the move, which bridging delays on purpose. The user's wait keeps its limit, and the same goes for `a_device_does_not_go_back_…`. |
| `a_standby_that_cries_wolf_…` | No move, and its tamperer may be idle. | Stricter on moves. Nothing shows any more that the standby withholds anything, but a new planted bug believes its warning. |
| The ladder's unit tests | Other figures | They follow the new rules. A node is now starved within 35 late ticks, not 20, and the tick before is no longer asserted. |
| The lab's `commit_ms` | It leaves out the asker's time offline. | A kinder measure, unlisted. Compare earlier reports with `commit_gross_ms`, which the table now shows too. |
| `a_machine_with_a_fifth_…`: slow after 5 s | Slow at some time in 35 s. A share of 0.18 has the old deadline. | **Weaker,** after a failure. Its limits on waits stand, but its author saw it fail in two builds of five. |
| The three scripts of `level.rs` | The node gets half as much processor. | **A workload changed after a failure,** with the same assertions. They need a starved node, and the old share now only makes it stop signing. Nothing checks that such a node stays level under this load. |
| The expected failure `a_starved_node_saves_edits_promptly_…` | It skips seeds that fail its first half. | **Weaker,** after it failed in another way. It also skips a viewer's wait of over 1 s, which is more than its comment says. One seed still asserts that wait, where up to 35 did. |
| `a_copy_from_the_last_session_…` | Its delay must happen in 15 of 20 seeds, not all. | Slightly weaker, after a failure. The seeds and the limit stand. |
| The planted bug `bridged-edit-keeps-no-place` | None | **Dropped, since no script caught it.** So `a_bridged_edit_is_not_taken_for_lost_…` does not guard that line. The journal says so. |
| The audit's rule that faults cost only time | A `sync` may exit with 1 after an overtaken set. | It follows the new, documented rule, and only for a device that left that key unconfirmed and was told. But every command of that device then prints the note that the excuse looks for, so **any later failure of its `sync` is excused**. Mended: the audit now discards the refused edit, and excuses one call. Other lost edits are still caught. |

A model tester read the tests of offline sets and restores.

| Old test | New | Verdict |
|---|---|---|
| `damaged_stores`, with offline sets | Imports, and no test damaged the sets' new table. | Weaker, and it hid an export that lacked edits and succeeded. Mended in 0b5203b9. |
| The two tests of a clock that is ahead | The later value was always sent first. | Weaker, since it won by that order. Mended in 0b5203b9, which plays both. The first to arrive wins, so their names promise more than they test. |
| `a shape … stays whole` | `… is whole in a version` | Narrower, and disclosed. |
| `two restores at once bring a nested type back once`, expected to fail | `restoring-in-turn.test.ts` | The new test is stricter for restores that take turns. For one that is cut off, the remaining expected failure covers only text. |
| `an_offline_set_and_unset_…`, `an_offline_edit_erases_no_value_…`, and the test of stale relays | The new rule | As strict. Two homes that set one key offline are now only in the simulator. |

### As strict, or stricter

| Old test or check | New | Verdict |
|---|---|---|
| The check that a remover sends nothing under the old key | It takes timed calls through two relays, or two relays' denials. | Stricter than before, and the second excuse has a test with a liar. |
| The checks of what a removed device is handed, and the liar | They cover bridged edits. | Stricter |
| `settle` | It skips purged boards, and checks their erasure. | As strict |
| The tests of false alarms | `bridging.rs` | Their mechanism is deleted. The new ones allow no move and no subscription. A model tester found two assertions about closed and synced boards missing, which are back. No script moves a device away and back during an upload any more. |
| `mute_warnings` | It drops bridged edits too. | Right. Its one script needs the edit to stay at one relay. |
| Six tests that were expected to fail, of embargoes, standbys, a slow machine and a remover's first edit | They pass, with their limits. | Stricter. The slow machine has one seed. The remover's has 20 runs, and a new expected failure for the other cell. |
| `a_promoted_user_gets_no_board_…` | A relay denies the embargo. | It reaches the same state, with the same assertions. |
| `change_groups_of_cells_with_two_dates` | It makes groups until both cells have one. | As strict |
| Scripts that need a key with no seat | `seats_every_key = false` | The same assertions, for groups from 0.7 |
| `keys_seeds`, and recovery on the command line and in the browser | Every member's key, with nobody online | Stricter. No browser test shows "Waiting to be let in" after a recovery any more. |
| `one_starved_relay_slows_nobody_…` | The sum cannot overflow. | The same bound |
| The counts of beats, `a_dozen_viewers_…`, and the relay's rig | The new rule, five relays, and short proofs | As strict |
| The consensus model's old scenarios | Early proposals are added. | Each is searched as before. |
| `leave_a_doubtful_edit` | It holds back the session's copy, and drops the standby's. | As strict |
| The command line's backlog on a slow line | Values that do not compress | Right. The transfer had shrunk to 10 kB. |
| The fuzz check that a message encodes to no more bytes | It allows for later fields of a nested message too. | Right, since the shorter form must decode to the same message. |
| The seeds | A third have cold stores, from a generator of their own. | More faults |
| Three planted bugs that no longer applied | The same mistakes in the new code | They read right, but were not played. |
| `wire_format.txt` | Pinned again | Old samples were drawn afresh, so the diff cannot show that their bytes are unchanged. |

## From 780c5142 to 588eced0

A model tester who wrote none of it read the diff of the tests that existed before. The verdicts come from reading, and no planted bug was played.

| Old test or check | New | Verdict |
|---|---|---|
| Three expected failures in the group's `made_up_welcomes.rs` | They pass with the same assertions. | Stricter. The third could pass by refusing the Welcome, and now must take it. A first Welcome without a link is a new expected failure. |
| The rules tests' `World` | It calls `join_again` on the old member, or `join`. | As strict. The roster is still compared after each. |
| The ladder's helpers | They report viewers as sent whenever the node sends anybody away. | As strict for a node with lively boards, which is how every node behaved before. **A node without them has one test,** of its recovery, and none of its climb. |
| `an_undeleted_group_is_whole` | The owner purges, and not the admin. | It follows the new rule, with the same assertions. **Slightly narrower:** the owner used to be offline from before the group began until it undeleted it, and has now been a member first. |
| The expected failure `a_change_of_an_idle_group_…` | It passes for a removal, an add and a rotation, and looks 5 s further. | Stricter. Two of the new tests, for a deletion and an erasure, failed and were split off as expected failures, with their assertions. The new tests of a removed writer and of a review look only at some tables' keys, so their names promise more than they test. |
| The planted bug `bridge-a-removed-reader` | The same `\|\| true` on the same check | As strict. The check's new shortcut gives the same answers, since both skipped checks pass any device that was seated earlier. |
| The lab's `gate.rs` | Its tests pass one worker, which keeps their widths. | As strict, with one more test. The cap for all workers together has none. |
| The lab's `plan.rs` | Teams are dealt to workers by size too. | The same teams and edits, on other workers. No check changed, but a worker's figures do not compare with earlier runs. |
| `a_node_that_says_it_is_late_is_bridged_…` | None | Its mechanism is deleted. `a_machine_with_a_fifth_…` has failed since, and was not changed. |
| The expected failures `so_it_is_whichever_cell_that_is` and `a_device_builds_only_a_few_commits_…` | They pass unchanged. | Stricter |
| `wire_format.txt` | Only `Pulse` differs, and has 0.7's shape again. | Right |
| The relay's rig, and the batches that scripts forge | They name the new fields. | As strict. **No script forges a batch that excuses a peer,** which is now a liar's way to have a batch stored without its signature being checked. |
| `settle`, and the store's comparison with memory | They also check endings, moves, rehearsals and filters. | Stricter |

## From 7ba519e4 to 649efae6

A model tester who wrote none of it read the diff of the tests and checks that existed before. The verdicts come from reading.

| Old test or check | New | Verdict |
|---|---|---|
| The lab's 120 s for all of a team's joins | 120 s from one join to the next | **Weaker,** after a failure. One stuck join still fails the run, but joins that are only slow have no limit. They belong to the set-up, which no figure covers. |
| The simulator's check that a remover sends nothing under the old key | A witness that a tamperer drops is no answer. | Looser, and right, since the device never got it. The limits are the same, a delayed or replaced witness still counts, and the seed is now a test. |
| The audit's excuse for an overtaken `set` | It covers one `sync`, and the team then discards the edit. | Stricter, and a forgery shows that a second failure is caught. The discard would also erase any other refused edit of that device, which the old excuse hid as well. |
| `status_works_against_nodes_of_earlier_and_later_releases` | The earlier node is of 0.7, and one of 0.6 must be refused. | It follows the narrower promise. |
| `status_shows_the_releases_…` | Its device has `safeguards`. | As strict |
| `a_busy_node_turns_only_at_beats_…` | Other loads, for the new threshold | As strict. They lie 5 points from each threshold, and lay 10 before. |
| `an_erasure_holds_up_no_main_thread`, an expected failure | It passes. | Stricter. It drops only the read of its own look, and first asserts that there was no other. |
| Seven other expected failures: a deletion and fencing on cold stores, an ended user's device, three of detached boards, and a starved group's batches | They pass with the same assertions. | Stricter |
| `wire_format.txt` | Two old samples were drawn afresh. | `Create` is still pinned towards relays and peers. The diff cannot show that the bytes of `Enforced` are unchanged. |
| Scripts that form a federation with no features | Unchanged | They now run relays of 0.8 in a state in which no node starts, so they test only the devices' side. |
| The acceptor's tests, two planted bugs, and calls whose signatures changed | Moved or adapted | As strict |

## Changed last, with no second reader

| Test | Change |
|---|---|
| `a_machine_with_a_fifth_…` | **Weaker.** Its wait from 2 to 5 s after the slowing failed, and is now an expected failure over seven seeds. |
| `fencing_a_groups_further_boards_…` | It was an expected failure, and passes only for a group that is founded with its members. The other kind stays an expected failure. |
| `the_device_that_linked_the_deleter_…` | Its set-up now waits until the linked device has a seat. Its assertions stand. |
| The unit test of `pace.rs` | Its inputs follow the new threshold. |
| `step_aside_until` | Its meter may stay idle, and its count of batches is still asserted. |
