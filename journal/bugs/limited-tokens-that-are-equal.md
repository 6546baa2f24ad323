# Tokens with the same limit shared one allowance

**How it showed.** A model tester ran `operator token --users-per-month 1` twice, and got the same token.

**Cause.** A grant held only the limit and the expiry in seconds, signatures are deterministic, and nodes count by the token's hash.

**Fix.** `Holder::UsersPerMonth` has a serial, which is the time in nanoseconds.

**Test.** `two_tokens_with_the_same_limit_have_an_allowance_each`.
