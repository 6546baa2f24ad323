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

**Still open.** Epoch 0 also seats the first members of `create_group_with`, and a lone founder's recovery key. If one of those is revoked before the vote, the group can never exist, since its id is that epoch's hash.
`a_new_group_is_not_refused_for_a_first_device_that_is_revoked_meanwhile` is expected to fail.

[Seating only the founder](../founder-alone.patch) fixes it. With that patch the test passes, and of the other 241 membership scripts only the one that expects members in epoch 0 fails.
It has not been taken yet, because every new group then needs a lookup and a second epoch. By the SDK's own figures that about doubles the cost of `create_group_with`, with which the lab sets up all its groups,
and nobody has yet measured whether its workloads would still end in time. That measurement is the next step.
