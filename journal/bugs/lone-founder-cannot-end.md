# A user who was alone in a group could not delete its account

**Fixed.** A model tester found this with the command line and five local nodes. `a_user_who_is_alone_in_a_group_of_its_own_making_can_end` shows it.

A user made a group, and later ran `account delete`. That deleted the group and lodged the leaves of the others, and then exited with 3 each time. The account never ended, so its recovery key and link codes still started devices.

A founder invites its own user to the group. A device that reads the invitation as a member notes it, and only taking a seat or giving up the search clears the note. A deleted group does neither, so the deletion waited for a seat in it for good.
The script of the simulator that has such a group passed, and the command line's test had no group with one member.

**Fix.** No device awaits a seat in a deleted group on the word of an invitation.
