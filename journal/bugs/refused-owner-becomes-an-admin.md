# A refused naming of an owner made its user an admin

**Found by** a model tester, on the real programs.

**How it showed.** An offline admin named an outsider while another named the company. The first change was refused, and the outsider read every board.

**Cause.** The add was a request of its own, which did not give way to another owner.

**Fix.** An add that is not signed yet ends with the naming. Under version 7 a signed one carries a mark, by which the rules add the user and name it in one step, or do neither.

**Tests.** `of_two_outsiders_who_are_named_the_owner_only_one_gets_in`, in `crates/sim/tests/membership/owners/stale_calls.rs`.
