# Tokens with the same limit share one allowance (open)

**How it showed.** A model tester ran `operator token --users-per-month 1` twice, and got the same token.

**Cause.** A grant holds only the limit and the expiry in seconds, signatures are deterministic, and nodes count by the token's hash. A random serial in `Holder::UsersPerMonth` would tell them apart.

**Test.** `two_tokens_with_the_same_limit_have_an_allowance_each` is expected to fail.
