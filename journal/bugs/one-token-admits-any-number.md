# One token admits any number of users

The guarantees listed this under what cannot hold, since nothing tells one person from many. A model reviewer noted that the token itself tells its holders from others.

**How it shows.** Whoever has a token that names no user can make users without end, and each has its own rates and quotas at each node. The token's expiry is checked only when a device connects.

**Cause.** A grant has only a user and an expiry. An app that ships one token for all its users is meant to work, so no fixed number would be right for every token.

**Fix.** A grant can carry [a number of new users a month](../limits-on-tokens.md), and each node counts by token.

**Test.** `a_token_that_names_no_user_admits_only_so_many`, in the simulator.
