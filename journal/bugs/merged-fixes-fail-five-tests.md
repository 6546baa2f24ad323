# Merged fixes fail five tests

**Found by** `.ci/run` on 37a6d571. All five passed at d320f795. They are open, and none is marked as expected to fail, since each shows a regression that must be fixed or undone.

| Test | How it shows | Where to look |
|---|---|---|
| `every_saved_edit_can_be_had_back_after_wrong_snapshots` | In seeds 5 and 15, a device lacks a saved edit and a relay erases a live attachment. | It already fails at 3c75c291. The suspects are 884fe0df and the audits of 527e4df9 to 4fbba29f. |
| `every_message_keeps_its_bytes` | The bytes of `Request::Submit` have changed. | It passes at 3c75c291. Check that 0.6.0 reads the new form. |
| `what_a_member_has_stored_at_another_relay_counts_against_the_quota` | A count is 0 where 1 is expected. | It passes at 3c75c291. Both 07ee6469 and 511e65e9 change the quota. |
| The two viewer tests of `overlaps.rs` | The viewer never sees the second edit. | They pass at 3c75c291. The suspect is 511e65e9. |

**Cause.** Only the first is traced. Each fix's author ran only part of the suites after the last rebase.

`a_command_names_the_relay_whose_claim_its_board_lacks` also failed once, since its last wait took exit code 3 for a failure while repair still ran. 7287e2b4 changes that wait. It has not been run, and needs a second reader.

## The two seeds

- In seed 15, round 6 voided the right round 5 before relay 2 had trimmed by it. That trim skipped reinstatement, and dropped the notices that name the wrong release.
- In seed 5, a viewer's automatic objection started a round from a wrong snapshot. `Offers::earliest` then preferred that to the right, earlier one, which an older round had voided.

[A patch](merged-fixes-fail-five-tests.patch) that is not applied makes the unchanged test pass. Neither seed was traced again, so timing alone may explain that. Its change to `rounds.rs` needs review, since it might choose an old wrong snapshot once the right one is erased.
