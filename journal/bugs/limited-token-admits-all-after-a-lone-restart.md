# A node that restarted alone admitted any number of users by a limited token

**Found by** a model tester of 230106d0.

**How it showed.** Twelve users got in where five were allowed, and stayed.

**Cause.** Without an agreed date the debt was dated 1970, and was then judged by the machine's own date.

**Fix.** What is spent without an agreed date is kept apart, with no date, and counts in full. It is dated once the date is agreed. A first fix used the machine's own date, and so had to leave out users' monthly allowances, where a wrong date would refuse work for weeks.

**Tests.** `a_node_that_restarts_alone_keeps_to_a_tokens_limit` and `nodes_without_an_agreed_date_keep_to_a_users_allowance`.

**Cost.** Such a debt does not shrink until the node has a date.
