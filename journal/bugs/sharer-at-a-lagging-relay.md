# A device whose relay was behind shared a board without a renewal

**Found by** printing the share's state in seed 95001792, which still failed once losers were noticed. The founder had settled which deletions to wait for when it had read only three of the board's logs.

**Cause.** A share began once the board was caught up with the device's own relay. A saved deletion that this relay lacked led to no renewal.

**Fix.** It begins once the device has read all that the relays in reach hold. That costs a closed board one round of witnesses, and a synced one nothing.
The script is `so_does_one_whose_relay_has_yet_to_hear_of_the_deletion`. A board that is open and synced already asks no witnesses again, so a deletion that has yet to reach it counts as made after the share.
