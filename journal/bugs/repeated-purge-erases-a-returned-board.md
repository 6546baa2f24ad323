# A repeated purge erased a board that had been brought back

**Fixed.** A model tester found this with the command line and five local nodes. `a_purge_that_is_repeated_after_a_timeout_spares_a_board_that_was_brought_back` shows it.

`board purge` of a board in the trash exited with 3, since two relays were left. A colleague brought the board back. The same command was run again, as a script would after that exit code. It noted that the earlier purge was refused, erased the board, and exited with 0.

A purge is [bound](../purging-boards.md) to the boards that are in the trash at the call, and at the second call this one was not.

**Fix.** A purge is also bound to those of its boards to which a waiting one is bound. The command line sends what is waiting before it asks, so it also fails if a purge of that group is refused as `superseded` meanwhile.

**Later.** Once another command had reported the refusal, a purge still went through. Since release 0.9 the device stores the binding until the board is purged or it changes the trash itself.
`a_board_that_has_stopped_a_purge_stops_every_repeat_until_it_is_in_the_trash_again` shows it. An admin who does mean to erase that board must put it in the trash first.
