# Short runs never made the renewal that a deletion was owed

**Found by** a model tester of 230106d0. Ann ran `sync` five times, an hour after a deletion, and a guest who then joined by a link had the deleted text.

**Cause.** `has_upkeep` counted a board only once it was folding, and not while it was being opened or read for that. A closed board of a space was also looked at only 10 s after the start.

**Fix.** A renewal that is due counts as upkeep until it has begun, and each new session looks at those boards.

**Test.** `a_short_run_makes_the_renewal_that_is_due_and_an_open_link_leads_to_it`

**Cost.** Such a command takes one snapshot longer.
