# Each sync of a device without a seat spent its user's allowance

**Found by** a model tester of 230106d0, by reading.

**How it showed.** A recovered editor synced 70 times while no member was online. Once it was in, its changes went at one every 10 s.

**Cause.** Each sync forgot the device's request for a seat, and left another with the relays.

**Fix.** A sync that is under way keeps its request.

**Tests.** `a_device_that_syncs_often_while_it_awaits_its_seat_asks_for_it_once`.

**Cost.** None.
