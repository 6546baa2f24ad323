# A restored admin shared a board that it could not read

**Found by** a model tester of 0.8.0, on the real programs, as two bugs.

**How it showed.** An admin's device was restored from before its last key rotation, and added a user or made a link. The newcomer later got text that an editor had deleted. If the admin knew of an older deletion, the add succeeded and the user could read nothing.

**Cause.** A share took edits without a key for harmless, since the newcomer would not get that key either. It does get it, as soon as any member shares the skipped keys. The second bug was the same excuse in the lifting of an embargo.

**Fix.** Both excuses are gone. The add or the link ends once the admin has read the board. An editor or a viewer is still seated at once, under an embargo, so one that holds the missing key can hand it over. The admin can still leave meanwhile.

**Cost.** Such an admin shares nothing until a holder of the key is online, or it is given the recovery key. If the key is lost for good, it never can.

**Tests.** `an_add_by_an_admin_that_cannot_read_the_board_ends_once_it_has` and `so_does_its_link`.
