# What the fixes of 0.5.0 cost an edit

We timed `tessellate-lab run workloads/steady.toml --seed 31` at 6dba9c2 and af0fa51 in turn, three runs each. Both were release builds, on a 32-core AMD EPYC virtual machine that ran nothing else.
The workload has 10,371 devices and 21,000 edits a second. No run was void or had a violation.

| | 6dba9c2 | af0fa51 |
|---|---|---|
| Saved, p99 beyond the links' delays, ms | 46.9, 42.5, 42.5 | 42.8, 44.8, 44.0 |
| Seen, p99 beyond the links' delays, ms | 34.8, 30.7, 31.6 | 29.1, 35.6, 32.8 |
| Relay CPU for each edit, µs | 177, 167, 164 | 172, 163, 171 |
| Longest stall, ms | 360, 304, 242 | 416, 408, 350 |

The first three differ by less than their spread. The longest stall was higher in each pair, which three runs do not settle, and we did not look for a cause. Relays made about 1.5% more signatures and checks.

We timed 860a7dc in the same way, after the fixes that followed. Again no run was void or had a violation.

| | 6dba9c2 | 860a7dc |
|---|---|---|
| Saved, p99 beyond the links' delays, ms | 44.5, 41.5, 40.7 | 47.6, 46.9, 51.7 |
| Seen, p99 beyond the links' delays, ms | 33.8, 30.3, 30.9 | 40.7, 36.9, 42.8 |
| Relay CPU for each edit, µs | 172, 164, 159 | 177, 170, 185 |
| A change's outcome, median, ms | 606, 602, 598 | 668, 668, 672 |
| The same, p99, ms | 864, 877, 864 | 983, 987, 991 |
| Longest stall, ms | 365, 290, 359 | 355, 327, 381 |

The edits' tails and the changes' waits are now outside the spread, and relay CPU is higher in each pair. The medians of edits differ by under 2 ms.
A change waits for assents, which is one more round between relays. We did not look for what lengthens the edits' tails.

We timed a21a731 in the same way, which is one small fix short of the release. No run was void or had a violation.

| | 6dba9c2 | a21a731 |
|---|---|---|
| Saved, p99 beyond the links' delays, ms | 45.8, 42.5, 41.5 | 47.6, 52.2, 57.9 |
| Seen, p99 beyond the links' delays, ms | 35.1, 31.9, 30.6 | 37.6, 42.0, 42.5 |
| Relay CPU for each edit, µs | 166, 162, 161 | 169, 173, 176 |
| A change's outcome, median, ms | 602, 598, 602 | 668, 664, 672 |
| The same, p99, ms | 877, 872, 877 | 983, 991, 991 |
| Longest stall, ms | 351, 317, 358 | 388, 346, 431 |

So the last fixes add little to the cost of 860a7dc, though the tail of saving is about 5 ms longer.

The workload has no faults and uses the Rust SDK, so it says nothing of the npm package or of the costs under faults that the changelog lists.
