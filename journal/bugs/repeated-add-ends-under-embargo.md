# A repeated add, and a join, succeeded under an embargo

**Found by** model testers of 0.8.0, on the real programs.

**How it showed.** `group add` exited with 0 although the user could read nothing: when it was repeated after exit 3, when another admin had just added the user, and when its admin was demoted halfway. `invite join` did the same for a user whom an interrupted add had left under an embargo.

**Cause.** The command took the user's appearance in the roster for the end of the add. Since 0.8 that epoch comes before the lift. A join by a member never asked about embargoes.

**Fix.** `group add` always asks the core, whose add of a member already lifts any embargo before it is refused. The command then forgives that refusal for a user whose add was under way. An add that leaves the boards closed exits with 1.
A member's join asks its relay once a second whether an embargo stands, and ends when none does.

**Cost.** A repeated add takes one more epoch. A member's join takes one more round trip.

**Tests.** `a_repeated_add_succeeds_only_once_its_user_can_read` and `a_join_by_a_user_under_an_embargo_ends_once_it_can_read`.
