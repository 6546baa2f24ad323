# Smaller transfers kept a large one from ever ending

A model reviewer found it in seed 181006393 at 230106d0. At 64 kbit/s a page of 205 kB took over a minute, while one blob of 12 kB was fetched 18 times.

**Cause.** A message may go ahead of one with twice as much left, and the one that it passed was owed nothing.

**Fix.** A message is owed half of what goes ahead of it. Beyond 16 KiB of that, it lets only messages of up to 2 KiB go first. Beside a run of 10 kB messages it so keeps a third of the line.
Giving it every second part would be smoother, but a receiver finishes the latest message first, so that would change the wire.

**Test.** `a_large_message_keeps_a_share_beside_an_endless_run_of_smaller_ones`

**Cost.** A message of over 2 KiB can wait for up to 16 KiB of each that it would have passed, which is 2 s at 64 kbit/s.
