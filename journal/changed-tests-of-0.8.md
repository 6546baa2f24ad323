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
