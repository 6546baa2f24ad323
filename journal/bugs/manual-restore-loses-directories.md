# After all five relays were restored, nobody published the lost directories again

Found by a model tester of b09d033, who followed the manual. The fault is not a tolerated one, but the manual has a procedure for it.

**How it showed.** A revoked device got a seat while its user's `device list` called it revoked. The current recovery key was refused, and the replaced one worked. A user who had signed up after the backup could not be added to any group.

**Cause.** A device keeps every record of its user's directory, and never looked whether relays still had them.

**Fix.** When a device doubts that they do, it looks its own user up, and publishes again the revocations, the recovery key's package and its own packages that a majority lacks (`membership/handing_back.rs`).
It doubts when witnesses hold less than they once confirmed, or when a saved record of its own has not come back. A lookup in every session would be simpler, and would cost three relays a signature for each device of a storm.

**Wrong guess.** We first relied on the witnesses' report of lost records, as boards do. A mailbox whose relay holds too little steps back in the log and changes relay, which forgets that report. So the stored cursor is compared too.

**Test.** `revocations_recovery_keys_and_new_users_are_published_again`, for devices that keep running and for those that exit at once.

**Link codes** are left out, so one that was made after the backups starts no device. We published them again for a while, and a model tester showed on the real programs that a used code then started a second device and locked out the first.
Its maker has usually exited before the code is used. A lost code costs only another `device link`, so we undid that. `a_link_code_that_was_used_unknown_to_its_maker_starts_no_second_device` guards it.

**Invitations** are lost too. A model tester followed the manual and replaced the key, and a device that the new key recovered listed no group. A replacement now invites its user to each group in which it seats the new key, which costs a record for each. It does not wait for those, since full relays take none.
Other members who had yet to join must be removed and added again, as the manual now says. Inviting everyone whenever a device carries epochs to a relay would not give them their Welcomes, and devices also do that for a relay that is merely behind.
`a_later_group_is_found_by_a_new_recovery_key_and_by_a_member_who_is_added_anew` follows that procedure.

**Limit.** Devices hand epochs back without their Welcomes. A recovery key that was seated after the backups is therefore accepted again, but its device waits for a member. Replacing it once more gives it a new seat, as the manual now says.

**Cost.** One small row for each own record, until witnesses have confirmed it. Devices' names are not published again, and nor are the packages of a device that stays offline.
