# Four scripts failed in a group that was founded in two epochs

**Found by** a model reviewer, in the notes of [another fix](member-create-with-stale-directory.md). That made `create_group` take a second epoch, and four scripts then failed.
The simulator's `group_of` was switched to `create_group_with`, which kept their old timing and hid the failures. Now half of the seeds found their group each way, and CI runs the scripts both ways.

We had guessed that the second epoch was the cause. It was not, in any case that we traced. The scripts passed by the luck of their seeds, and any change of timing draws again.

| Script | What we found |
|---|---|
| A full group's refusal of a removal | [A bug](data-quota-lockout.md#a-remover-whose-own-snapshot-awaited-confirmation), which is fixed. |
| A viewer made 5 epochs in 200 s, and may make 20. | The test was wrong. It made 2 in 8 of 90 runs, founded either way, and in each the viewer had no change left to make: a rotation had lost a race with a checkpoint, and the next had served the whole backlog. The test now keeps the backlog full, with the same bounds and two of those seeds. |
| An editor waited 3.4 s beside three starved relays. | Open. 5 of 24 runs wait 3 to 4.6 s, founded either way. |
| A device dialled once during an upload at 64 kbit/s. | It passes both ways, and we did not trace it. |

**The open one.** In the trace, one of the two healthy relays restarts, and both then put off their devices' requests for about a second. The devices try the starved relays and come back, and each return sends up to 65 saved edits again for their third receipts.
We let those edits wait behind the unsaved ones ([the patch](scripts-that-fail-in-two-epochs.patch)). 5 of 24 runs still waited over 3 s, and the worst 4 s in place of 4.6, so it was dropped. The moves themselves are the cost.
The healthy relays put requests off because they think that they have lost the majority, and ask for each group's epoch. Letting a starved peer be silent for 2 s more, [as was tried before](starved-node-saves-slowly.md), gave 9 such runs of 48 against 8.

`editors_carry_on_through_such_restarts_in_every_run` is expected to fail.

Its two passing twins took the median of three runs. With 20 of 60 runs over the limit, any change of bytes on the wire failed each of them about one time in four, and that had already shaped two designs. It would as often have passed a median that was really over the limit.
They now take the median of 25 runs, which include those three, against the same limit.

**It has grown worse.** At 5c75452a, 18 of 50 runs waited 3 s or more, and the worst 8 s. Even the median of 25 was over the limit on one commit shortly before. The longest waits now follow the wipe.
In one trace the empty node asked a starved peer for the board, and kept that pull for 6 s while the healthy peer's batches waited for it. [Giving such a pull up](pull-from-a-starved-peer.patch) took that run from 8 s to 3.4, but all runs only from 18 to 14, so it is not in the code.
Two other traces had their history at once. In one of those, a device stayed for 4 s at a starved relay.

## How much of a script is luck

Before 0.7.0 we played three more of these scripts with 12 other seeds each.

| Script | Failed | What we did |
|---|---|---|
| `steady_typing_beside_an_upload_of_any_size_keeps_its_allowance` | 0 of 12, with 26 uploads each | Nothing. The one dial stays untraced. |
| `with_two_good_relays_and_an_empty_one` | 2 of 12 | Nothing. That stall of just over 3 s is an open bug. |
| `a_crowd_goes_home_a_few_at_a_time` | In 2 of 72 runs, seven of twelve editors went home early. | The test was wrong. It wanted one to six of twelve random waits to end within 8 s, in a single run. It now wants that of the mean of six runs, allows one of them seven or eight, and wants all to be home after 30 s in each of them. |

A later change of timing drew `with_two_good_relays_and_an_empty_one` again, and its one seed waited 3.03 s. In the trace a device dials two dead relays, reaches the far, empty one after 0.7 s, and then needs a handshake, a recall and a resend there. We saw no step that could safely go, and that was [a wrong guess](editors-wait-at-an-empty-relay.md).
For a while the script demanded 3 s only of the median of 24 seeds, which was looser for its old seed. The stall is fixed, and it demands that of each.
`a_slow_disk_does_not_delay_two_who_answer_each_other` passed by the same luck, although its bug is open, and now plays eight seeds.
