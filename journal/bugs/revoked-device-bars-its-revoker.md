# A revoked device could take its revoker out of a group

This was a stated limit of [0.4.0](../disputed-revocations.md).

**How it showed.** A thief's revocation was confirmed, and no other member of some group was online. With changed code the thief sent that group a revocation of the user's own device, or a `RemoveDevice`, and committed it.
That device was out for good, unless the recovery key pardoned it.

**Cause.** A seated device's word about its own user was the only kind that no relay compared with the directory.

**Fix.** Such an intent now has a premise, that its author is not revoked. The first plan was the premise that other members' revocations have, that the revocation is in force. But `RemoveDevice` names none, and a restated one is in no directory.

A plain premise would have opened a worse hole, since a thief can swell the directory until no lookup of it is answered, and so keep its seat. The committer therefore asks only after relays have doubted,
and a relay that cannot fold the directory lets this one premise pass. A thief who swells it that far can still do as before, and the recovery key mends both.

An honest revoker can be turned away while relays hold the thief's revenge and not yet the confirmation. It signs again as long as its own directory trusts it.

**Tests.** `a_revoked_device_cannot_take_its_revoker_out_of_a_group_where_it_still_has_its_seat`. In `a_device_that_was_seated_by_one_of_two_that_revoke_each_other_finds_its_group` neither rival wins any more, so it now requires both linked devices to find the group, and all four to lose it.

**Cost.** One hop between relays for each revocation in each group. Of two devices that revoke each other at once, both keep their seats for 20 s, where one used to go at once.

**Later.** A swollen directory no longer helps the thief. A relay that cannot fold it reads it once more, for the confirmed revocations that disown the author, which only a recovery key could void.
That fourth pass is made only for such a directory. The script above showed the bug with 44 MB of junk, and passed with the fix, but took a minute.
So the test that stays is `a_confirmed_revocation_of_an_author_is_found_in_a_directory_that_is_too_large_to_fold`.
