# An expired token made `sync` exit with 1

**Found by** a model tester of 230106d0.

**How it showed.** `board show` did too, and printed nothing, where the manual gives 3 and the device's copy.

**Cause.** A refusal counted as passing only if that very command had left work waiting.

**Fix.** It also does for `sync` and for the commands that print the device's own copy. So it does for `attachment get` and `board show-version`. `board watch` has no time that could run out, and exits with 1.

**Test.** `a_home_whose_token_has_expired_still_shows_its_board`.

**Cost.** None.
