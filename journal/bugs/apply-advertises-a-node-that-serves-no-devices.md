# `apply` advertised a node that served no devices

**Found by** a model tester of 230106d0.

**How it showed.** A node that was set up as an owner got the role "both". The only gateway was dropped, and every check passed.

**Cause.** A report did not say what the node listens to.

**Fix.** It does now, and `apply` signs nothing for a list that asks more of a node. Likewise a node refuses a restart if it could not listen at a new address.

**Test.** `a_node_is_not_advertised_for_what_it_does_not_listen_to` and `a_node_refuses_a_restart_at_a_port_that_is_taken`.

**Cost.** None.
