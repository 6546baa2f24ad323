# A misspelt route was ignored in silence

**Found by** a model tester of 6dba9c2, who followed up earlier reports.

**How it showed.** With `Tokyo-0` for `tokyo-0`, the node dialled the public address and said nothing.

**Cause.** Nothing compared the names under `routes` with the map.

**Fix.** Each such name gets a warning at the start. An error would stop a node from restarting just because another operator had dropped a node that it has a route to.

**Test.** `a_route_to_no_node_is_named_in_the_log`.
