# The changed tests of 0.9

A model reviewer, who wrote none of the changes, read the diff of the existing tests and the simulator's checks from e94c237c to bc2b836f. It built and ran nothing, so every verdict comes from reading.

## Weaker

| Old test or check | What replaced it | Verdict |
|---|---|---|
| The seeded loops `moves_cross_edits_files_removals_and_faults` and `every_saved_edit_outlasts_deletions_and_an_offboarding` | [Teams' histories](teams-histories.md) | Neither loop was wrong, and neither had an excuse. The histories cover more, but `is_known` in `team_seeds.rs` excused whole kinds of harm, among them every leak to a removed user and a removal that does not hold on a detached board. The excuses outlived the bugs that they were written for, so a new bug of those kinds would have passed. Those for lost values and files and for removals have since gone, so the two loops' own checks are kept. It still excuses every leak to a removed user, late edit and change that a backup repeats, and nearly every lost version. That is wider than the open bugs, and naming the failing seeds would mend it. |
| The check that no group is taken from its owner | It excuses an owner who is deleting its account, or has given up any space that has a detached board. | The old check was wrong in both cases. The second excuse is wider than it need be, since it covers all of that owner's groups, and not only those detached from that space. |
| The check of a remover's edits | It also excuses an edit after a minute, one beside witnesses that are not durable, and one within 200 ms of a majority's return. It counts 6 s of silence in place of three calls. | It follows [a deliberate change](every-doubt-has-an-end.md), and is as much weaker as the promise. The known issues name the minute. |
| The expected failure `a_set_and_unset_beside_two_relays_leave_a_value_that_the_others_save_later` | A passing test in which the later value has the highest ordinary client id | It shows that a `set` [no longer always wins](a-set-is-an-ordinary-edit.md). The old script would still fail by chance, so the known issue has its line again. |
| `an_offline_edit_waits_while_only_two_relays_that_lack_a_saved_value_are_in_reach` | `two_relays_save_an_offline_edit_unless_one_of_them_has_a_value_that_its_device_had_not_seen` | Outdated by the same change. The new test is strict about the new rule, which protects less: beside two stale relays an offline `set` may replace a value that it never saw. |

## Outdated by a deliberate change, and as strict

| Test | What changed | Why that is sound |
|---|---|---|
| `a_deletion_outlasts_restarts_and_faults` | A deletion may be refused if its device stops before publishing it. | The test then demands that nothing has changed and that a second call works. Each seed is also played with faults after the publishing, where no refusal is allowed. |
| `a_writer_whose_colleagues_never_connect_goes_on_saving`, `newcomers_trim_a_full_group_while_an_earlier_writer_stays_away` | These expected failures pass after nine days. | The first week keeps a marked test, and both now check the returning colleague's board. |
| `so_does_one_that_keeps_the_board_open` | It passes after seven hours. | The promise is a day, and it now checks that the edit comes back. |
| `after_one_objection_every_member_gets_the_edit_back_and_right_boards_are_left_alone` | The signers waive their new audits. | Their objections would otherwise stand in for the one under test. |
| `an_edit_that_one_relay_has_passed_on_is_saved_only_with_all_its_fragments` | The reader restarts and sets another key, where it replaced the large value. | Copies now leave out deleted content, so the old edit needed no fragment. No test here shows that such an edit is then saved whole. |
| `an_edit_during_a_rebuild_may_build_on_one_that_relays_lose` | The second member is off while the record is lost. | It could otherwise rescue the record, and the planted bug would go unseen. |
| Two tests in `skipped_keys.rs`, and the seeds of `keys_seeds.rs` | A backup's add ends only once it has the skipped keys. One test turns snapshots off, and the seeds hand it the recovery key after 20 s. | A share now fails closed. The seeds help only a device that does lack keys, and every outcome is still checked. |
| `a_purge_by_an_admin_who_has_been_demoted_meanwhile_is_refused` | The code is `superseded`, and was `not-allowed`. | The purge is still refused, and the board is whole. |
| `a_purge_that_is_repeated_after_a_timeout_spares_a_board_that_was_brought_back` | `untrash` exits with 3 without a majority, and the last purge needs the trash again. | It has one more refusal to check. |
| `the_postponed_edits_of_release_0_5_are_made_once…`, `a_large_edit_contests_only_its_own_keys…`, and the tests in `contest.rs` | A saved edit that lost is not repeated, and a waiting one may be refused. The last are deleted with their code. | Contests are gone. A refusal must name its key, and the board's final state is checked exactly. |
| Three tests in `rotations.rs` | They sign their map with an old file of keys. | The current file now refuses that map, which another test checks. The open case keeps its mark. |
| `nor_does_a_made_up_first_welcome_without_a_link` | It passes under version 7. | It also tries a second Welcome, and version 6 keeps a marked test. |
| The tests in `upgrades.rs` | They name 0.7 and 0.8, for 0.6 and 0.7. | Their checks are the same. |
| `a_standby_that_cannot_bridge_gets_no_copies_and_still_takes_over`, `an_origin_of_the_last_release_still_gets_receipts` | Deleted | They tested peers of 0.7, which no longer run beside this release. |
| `wire_format.txt` | Subscriptions and pongs have a further last field, and there are new variants. | That is how [messages may grow](../docs/mixed-releases.md#adding-to-the-protocol). A few samples of a Welcome and of actions were also drawn anew, so this file no longer compares them with 0.8. |

## Wrong before

| Test | Verdict |
|---|---|
| `a_mistyped_id_makes_no_board` | It expected an empty board, where the manual promises `not-found`. It is stricter now. |
| “a board says that it is loading until it is up to date” | It assumed that a device reads no closed board. The line now hangs before the edit, and the checks are the same. |

Five more expected failures only lost their marks: three about detached boards' members, the tenfold overload, and “such a key gets no successor”.
The other changes add tests, move helpers, or follow a renamed call.

## Later changes

- The test of a revoked browser in `app-spaces.test.ts` now waits for a space's list before it follows its card. A second model confirmed that no assertion is weaker.
- In `subdocument-work-node.test.ts` the outer discard must now spare a subdocument's refused edit, since the old test demanded a loss. A second model read it, and found that it still demands the edit and the state `saved`.
- In `secrets.test.ts` a recovery key that never took effect is now refused at the first step, with the same words and no new key shown. The old test expected the late refusal that was a known issue.
- `is_known` in `team_seeds.rs` now excuses only the late edit of seed 41, which is all that CI's seeds still find.
