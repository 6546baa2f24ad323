# A promotion ended with no seat for the new admin's recovery key

**Found by** a model tester of 230106d0.

**How it showed.** The promoter went offline and was demoted. Its promotion was listed as committed, and the new admin could not recover alone.

**Cause.** Only the promoter seated the key, by an intent that needs an admin, and any outcome of that counted as done. An add whose user replaced its key meanwhile lost the seat too.

**Fix.** A member that is no admin seats the key with `AddDevice`. Each epoch's committer does the same for any admin that lacks one. The part is [checked when it ends](../true-outcomes.md), and a missing seat is reported.

**Tests.** `a_new_admins_recovery_key_gets_its_seat_whatever_becomes_of_the_promoter`, `an_admin_who_replaces_its_key_while_it_is_added_has_a_seat_for_the_new_one`.

**Cost.** A lookup, and perhaps a needless intent, when another device commits a promotion.
