# `group remove` exited with 0 and left the invite links open

**Found by** a model tester of 6dba9c2, in the clients.

**How it showed.** One admin removed a user with `--keep-invites`. Another, who had been offline, ran a plain `group remove` for the same user. It reported success, and the links stayed open.

**Cause.** So that a command can be run again after exit 3, it took any removal of that user that it learnt of while syncing for its own earlier attempt.

**Fix.** It looks for the same change among those that this device still has waiting, and waits for that one's outcome. Otherwise it asks anew, and is refused since the user is no member.
It costs nothing. `group add` has the same shortcut, but there the result is the same whoever added the user in that role.

**Test.** `another_admins_removal_that_kept_the_links_is_not_taken_for_ones_own` in `crates/tessellate/tests/end_to_end/group_rules.rs`.
