# A flood's neighbour moved to another relay, once

**Open.** `a_flooding_device_is_held_back_and_its_neighbour_is_not` failed once at b7b1eb91, because the quiet device came online at another relay. The test allows it no change of connectivity.

The machine's load average was 80 to 160 on 32 cores. A node that gets no processor for 150 ms makes a standby warn, and the device then moves by design. That is the likely cause, but the run left no record.
The same binary passed 12 of 12 times at a load of about 30. The test is unchanged.
