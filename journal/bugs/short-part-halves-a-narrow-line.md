# A download used two thirds of a far, narrow line

**Found by** `live_records_that_take_seconds_each_come_down`, when an unrelated change shifted its timing. It took 1.38 times what the bytes need at 64 kbit/s, against a limit of 1.3.

**Cause.** The window takes the least one-way delay for an empty queue. The short last part of a message crosses the line about 120 ms sooner than a full one. From then on every full part seemed to have waited for 78 ms, and the window stayed at two parts where the line holds three.

**Wrong guess.** We first thought that the window could not gain a whole part while the queue was short, and let it. The run did not change by a millisecond. Printing each acknowledgement showed the step in the queue.

**Fix.** A short part that travels among others no longer lowers the least delay.
