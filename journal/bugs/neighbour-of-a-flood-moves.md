# A flood's neighbour moved to another relay, once

`a_flooding_device_is_held_back_and_its_neighbour_is_not` failed once at b7b1eb91, because the quiet device came online at another relay. The test allows it no change of connectivity.

The machine's load average was 80 to 160 on 32 cores. A node that gets no processor for 150 ms makes a standby warn, and the device then moves by design. That is the likely cause, but the run left no record.
The same binary passed 12 of 12 times at a load of about 30.

**The test was wrong,** since it could not tell a move that the flood caused from one that the machine did. It is now two tests, and every assertion stays.

- On real processes the quiet device's line reaches only the flooded relay, so each of its edits must pass the flood.
- That it does not leave when it could is shown in the simulator, where no other load exists: `the_neighbour_of_a_flooding_device_stays_at_its_relay` and its twin for a flooded board. They also give each edit 500 ms, and passed for 12 seeds of 12.
