# A whole flight of bulk followed the frames that had filled a line

**Found by** `so_is_one_on_the_narrowest_line`, which took 3.05 s against a limit of 3 s once the group was founded alone. It was no bad luck: 12 of 48 worlds reached the limit.

**Trace.** The line carries 8 kB a second, and Ann is sent twice that from 4.9 s on. At 6.3 s her gateway finds the line full, and live records [become bulk](full-downlink-holds-keystrokes.md).
But the bulk window counts only parts, and still had its first size of 12 KiB. So the records left as quickly as before. At 7.3 s the probe was acknowledged and no bulk was waiting, so they went as plain frames again.
The gateway first held one back at 7.9 s. By then a receipt took 3 s to cross the line, and Ann's device held the key of 9.3 s until 12.1 s for want of another relay's word.

**Fix.** While the line is full, the gateway shrinks the window to what its probes have seen the line carry in half a second. That covers the longest round trip between regions. It never goes below a device's first window, and it grows again as before.
Bulk then waits from the start, and later records queue behind it.

| The slowest key on 64 kbit/s, in 48 simulated worlds | Best | Median | Worst |
|---|---|---|---|
| Before | 1.3 s | 2.65 s | 3.85 s |
| After | 0.15 s | 0.15 s | 0.5 s |

On 256 kbit/s it took 0.1 s in all of 12 worlds, before and after. Nothing was measured on real processes. A line that fills before any probe is acknowledged has no known rate, and still gets the whole first window.

**Not built.** Counting plain frames against the window could starve pages on a far line with a busy board. Stopping bulk while the line is full only puts the same flight off.

**Test.** `the_narrowest_line_holds_no_key_for_a_second_in_any_world` is new. The older script is unchanged.
