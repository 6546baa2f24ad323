# A liar could keep a sender on the old key by restarting its session

A model tester found this by reading. Release 0.5.0 has the same code.

A sender whose relay hides a removal must stop sealing 2 s after its first edit without a second receipt. Each `Restart` and each new session began those 2 s afresh.
So a liar that restarted the session every 0.9 s got edits under the old key for 4.6 s in the simulator, until the device left it at the fifth restart.

The first repair let the wait run on through a restart, and still began it afresh in a new session. A sender without a standby then stopped in time.
But at 5.1 s it moved, and sealed all that it had held back before the new relay had named its epoch.

The second let the wait run on through everything. An outage then counted as a wait, which added up to 0.6 s to the stall after it and failed `with_two_good_relays_and_an_empty_one`.

Now the wait begins afresh only for a device that has been out of touch with a majority, and that one hears its relay's epoch before it seals. A new session still puts off the dialling of a second relay, so a failover causes no more handshakes than before.
The price is that a device whose edit has been unsaved for 2 s sends its next ones only after the new relay's first receipt or witness.

Test: `a_liar_gains_no_time_by_restarting_the_session`.
