# A gateway hid from its readers that their owner was cut off

**Found by** a model tester of 6dba9c2, whose part was the operator's tools.

**How it showed.** On a relay of several nodes, a reader of a quiet board stayed with an owner that had lost its trunks. It got a saved edit after 559 s, and nothing told it that it was out of date.

**Cause.** A gateway tells devices which relays its own node hears, and that need not be the node that serves the board. A node that is only a gateway has no peers, and claimed all five for ever. The owner knew, but did not count it as lagging.

**Fix.** An owner that hears no majority tells other nodes' gateways that it lags, so they try the other relays' owners, as for any lagging owner. If none of those answers either, a gateway-only node tells its devices so, and they move.

**The option that lost.** Gateways could report the least that any of their owners hears. One cut-off node among 200 would then send all of the relay's devices away.

**Cost.** Sessions at such gateways restart when an owner loses its majority, and again when it returns. An idle device still learns that its whole relay is cut off only from its next ping, within 45 s.

**Tests.** `while_an_owner_is_cut_off_from_its_peers` and `a_gateway_that_finds_no_stand_in_tells_its_devices_that_it_is_cut_off`, in `crates/sim/tests/edits/stand_ins.rs`.
