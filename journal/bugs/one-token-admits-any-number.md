# One token admits any number of users

The guarantees listed this under what cannot hold, since nothing tells one person from many. A model reviewer noted that the token itself tells its holders from others.

**How it shows.** Whoever has a token that names no user can make users without end, and each has its own rates and quotas at each node. The token's expiry is checked only when a device connects.

**Cause.** A grant has only a user and an expiry. An app that ships one token for all its users is meant to work, so no fixed number would be right for every token.

**What a fix needs.** A grant would carry a number of users or of bytes, and relays would count by token. That is a new feature, so it was not built. A maker that signs a token for each user is not affected.

**Test.** `a_token_that_names_no_user_admits_only_so_many` is expected to fail. It shows 200 users with one token.
