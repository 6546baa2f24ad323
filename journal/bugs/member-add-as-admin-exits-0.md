# Adding a member again as an admin succeeded and changed no role

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** `group add --role admin` of a viewer was reported as committed. The user stayed a viewer, and its recovery key got a seat.

**Cause.** An add of a member counts as committed if it seats anything, and an admin's add brings the recovery key.

**Fix.** The device refuses an add of a member that has another role, before it signs. If another admin's add gets in first, it reads that off the epoch and reports the refusal then.
Changing the roster's rule would have needed a new version of the rules.

**Tests.** `adding_a_member_in_another_role_is_refused` and `of_two_adds_at_once_only_the_one_whose_role_holds_is_committed`.

**Cost.** To seat a member's missing devices by an add, an admin must name the member's present role. In the race, the refused add may still seat that member's recovery key.
