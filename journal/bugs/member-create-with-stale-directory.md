# A new group was made from an old copy of its founder's directory

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A laptop that had not been online since it printed a link code created a group. The phone got no seat there. If the phone had replaced the recovery key, the creation was refused for a revocation that nobody had made.

**Cause.** The founder asked its stored directory whether it had siblings, before it had read the relays' copy.

**Fix.** An unused link code now counts as a sibling, so the recovery key stays out of epoch 0 and a lookup follows. A founder that knows of neither still seats the key in epoch 0. Its change then waits until
it has read its directory from a majority in this session, and seats whatever that shows. The command line reads the directory before it creates.

Always leaving the key out of epoch 0 would be simpler. It would cost every group an epoch, and leave a moment at which saved edits have no seat but the founder's.

The same mistake was in link codes: a code got seats only in the groups that its maker had at the time. Its maker now seats its open codes in each group that it enters.

**Tests.** `a_new_group_seats_a_device_that_its_founder_had_not_heard_of`, `a_new_group_is_not_refused_for_a_key_that_a_linked_device_has_replaced` and `a_link_code_gets_a_seat_in_the_groups_that_its_maker_enters_later`.

**Cost.** Nothing for a device that is online already. One that has just started waits for its directory, beside the creation.

**A recovered device.** An app that created a group before `client.sync()` was still refused if a *recovered* device that it had never heard of had replaced the key. Nothing in its own copy hints at that.
So a founder that has not read its directory in this session now acts as though it had siblings, which costs it a lookup and an epoch.
`a_new_group_is_not_refused_for_a_key_that_a_recovered_device_has_replaced` shows it.

**That opened a worse gap,** which a model tester showed on the real programs. Edits were saved from epoch 0 on, when only the founder had a seat. If the majority went before the next epoch and the device was then lost, the recovery key could never open the board.
Users with several devices had that gap before. A founder now seals nothing until its user's own add has ended, so in that moment its edits wait for a majority, as they do before epoch 0.
`no_edit_is_saved_in_a_new_group_before_the_recovery_key_has_its_seat` shows it.

**A first member that is revoked before the vote.** Epoch 0 also seats the first members of `create_group_with`. If one of their devices is revoked before the vote, the group can never exist, since its id is that epoch's hash.
That call waited for relays anyway. It now waits for the certificate too, and starts again if there is none, so the app never sees the void id. `a_new_group_is_not_refused_for_a_first_device_that_is_revoked_meanwhile` shows it.
Adding the members in a second epoch would also do, at [21.3 ms of relays' processor time for a group in place of 11.0](../cost-of-a-group/README.md).

**A lone founder.** `create_group` hands out a board at once, and a lone founder that had read its directory still seated its recovery key in epoch 0. If it was cut off just then, and a recovered device replaced the key, the group was refused.
That call now always seats only the founder. `create_group_with` keeps the key in epoch 0 where it can, since it shows no id before the vote. `a_new_group_is_not_refused_for_a_recovery_key_that_is_replaced_before_the_vote` shows it.

Letting relays certify an epoch 0 that seats a replaced key would cost nothing. But that key may have been replaced because it was stolen, and would open the group's first edits.

The cost is a lookup and a second epoch for a lone user's group, and its first edits wait for them.

A first attempt was dropped because six scripts failed once every group took a second epoch, which moves all their timing. Three of them pass now, two because a bug in snapshots was fixed. The simulator's `group_of` now uses `create_group_with`,
so those scripts run exactly as before, and `create_group` has the scripts and seeds that call it by name. With `group_of` on `create_group`, these four failed, and the first three are [open](scripts-that-fail-in-two-epochs.md):

| Script | How |
|---|---|
| `steady_typing_beside_an_upload_of_any_size_keeps_its_allowance` | The device dialled a relay during an upload at 64 kbit/s. |
| `editors_carry_on_while_relays_restart_in_turn_beside_three_starved_ones_and_one_loses_its_disk` | An editor waited 3.2 s, against 3. |
| `a_viewer_makes_sixty_epochs_and_then_one_in_ten_seconds_with_all_its_devices` | It made 9 epochs in 200 s, against at least 10. |
| `a_group_whose_edits_are_refused_makes_room_by_removing_an_attachment` | The removal was never saved, which was [a bug of its own](data-quota-lockout.md#a-remover-whose-own-snapshot-awaited-confirmation). |

**The wait for the second epoch is gone.** It broke the promise that edits go on without a majority. Epoch 0 now always seats the recovery key, and for a lone founder relays do not check it, so a replacement voids nothing.
The founder checks instead: it sends epoch 0 only within 10 s of a majority's answer about its own directory. If the key was replaced, it encrypts nothing until that seat has gone, since the only key that it has is known to the old key's holder.
A lone user's group takes one epoch less. `a_new_groups_edits_are_saved_without_a_majority_and_the_recovery_key_opens_them` replaces the test of the wait.

| Other option | Why not |
|---|---|
| Only drop the wait | A saved edit could again be lost with its founder. |
| Call the group "creating" until its second epoch | The same wait under another name. |
| Seat a throwaway secret in epoch 0, and mail it to the current key | It never waits, even for a replaced key. But it takes new mail, a new way in, and a removal in every new group. |

A device that founds a group before it has ever read its directory has no package of the key. That seat follows in the next epoch, and edits do not wait for it.
