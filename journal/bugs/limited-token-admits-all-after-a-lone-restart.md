# A node that restarted alone admitted any number of users by a limited token

**Found by** a model tester of 230106d0.

**How it showed.** Twelve users got in where five were allowed, and stayed.

**Cause.** Without an agreed date the debt was dated 1970, and was then judged by the machine's own date.

**Fix.** An admission is spent by the machine's own date until one is agreed. Users' monthly allowances still are not, because a wrong date there would refuse their work for weeks.

**Test.** `a_node_that_restarts_alone_keeps_to_a_tokens_limit`.

**Cost.** A lone node whose clock is weeks ahead can send that token's newcomers to other nodes for as long.
