# Two admins who deleted their accounts at once left a group with a dead admin

**Found by** a model tester, on the real programs.

**How it showed.** Both commands exited with 0. The second leave was then refused, and nobody could add or remove a member again.

**Cause.** Each device judged by a roster that still had the other admin, and nothing ordered the two.

**Fix.** Under version 7 of the rules an admin first commits a notice, which is refused unless another admin has given none. If the end leaves a group without an admin all the same, as after an ordinary leave at that moment, the senior member becomes one. In an older group the ending device promotes that member.

**Tests.** `of_two_admins_who_go_at_once_one_stays_as_it_was` and `a_group_whose_last_admin_has_ended_all_the_same_gets_another`, in `crates/sim/tests/membership/owners/ended_users.rs`.

**Cost.** One more epoch in each shared group of which the user is an admin. After an interrupted deletion, the last other admin cannot delete its own account for up to ten minutes.
