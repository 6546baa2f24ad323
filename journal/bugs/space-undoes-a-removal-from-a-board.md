# A space's changes let removed users back into its detached boards

**Fixed.** Model testers found these in the app and with the command line.

- An admin removed an editor from a detached board, and then made it a viewer of the space. Within 4 s its open page showed the new text. A promotion brought it back as an admin.
- A backup that held an old add put a user back whom another admin had removed from the board.
- No screen said that the board follows the space, so an admin who had removed everyone else took it for private.

**Cause.** A device copied each change of the space by giving the user its inherited role, whatever had happened in the follower.

**Fix.** [Rights are derived](../deriving-a-followers-rights.md), with exceptions for what was changed by hand. Both dialogs say that later members get the board.

**Tests.** `a_user_who_was_removed_from_the_board_stays_out_whatever_its_role_in_the_space`, `a_backups_old_add_puts_nobody_back`, and `web/tests/app-detaching.test.ts`.

The simulator's histories of teams then found that an unfinished detach added a user again whom an admin had removed from its new group. It now adds again only those whom it has taken out itself.
`a_detach_does_not_undo_a_removal_from_its_half_made_group` shows it.

**Cost.** Each change of a space takes two commits in each follower, where it took one.
