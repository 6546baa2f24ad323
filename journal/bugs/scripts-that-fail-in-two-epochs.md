# Four scripts fail in a group that is founded in two epochs

**Open. Found by** a model reviewer, in the notes of [another fix](member-create-with-stale-directory.md). That made `create_group` take a second epoch, and four scripts then failed.
The simulator's `group_of` was switched to `create_group_with`, which kept their old timing and left the failures out of the known issues.

`Setup::founds_in_two_epochs` switches it back. Each script now has a twin with that setting and the same limits. One was [a full group's refusal of a removal](data-quota-lockout.md#a-remover-whose-own-snapshot-awaited-confirmation), which is fixed. The other three have been seen only in the simulator. No cause is known, and no fix was tried.

| Test | How it fails |
|---|---|
| `a_viewer_gets_its_whole_allowance_in_a_group_that_was_founded_in_two_epochs` | It makes 5 epochs in 200 s, against at least 10. |
| `editors_of_a_group_that_was_founded_in_two_epochs_carry_on_through_such_restarts` | An editor waits 3.4 s, against 3. |
| `an_upload_to_a_group_that_was_founded_in_two_epochs_dials_no_other_relay` | The device dials once during an upload at 64 kbit/s. |

The first is expected to fail. The last two missed narrowly, and have passed since [later fixes](edits-unseen-through-a-cut.md) changed the timing. We do not know of anything in those that cures them, so they may return.
