# What the fixes of 0.7 cost

`tessellate-lab run workloads/workday.toml` ran in turn on 230106d0, which is release 0.6.0, and on e530069f, three times each. Nodes and devices shared one virtual machine with 32 AMD EPYC cores.
No run was void or had a violation, and each saved 12,550 edits a second. The host was busy during the first three of the six runs.

| | 230106d0 | e530069f |
|---|---|---|
| Seen, p99 in ms above the links | 68, 45, 45 | 46, 45, 46 |
| Saved, the same | 100, 58, 57 | 60, 58, 57 |
| Relays' CPU, µs an edit | 395, 335, 335 | 366, 348, 338 |
| Relays' memory, MiB | 2,670, 2,677, 2,726 | 2,661, 2,631, 2,686 |
| A change, median in s | 0.82, 0.80, 0.80 | 0.98, 0.98, 0.98 |
| A change, p99 in s | 1.5, 1.4, 1.5 | 5.1, 5.0, 5.0 |
| The slowest change, s | 26 | 26 |

Edits cost the same, within the spread of the runs. Changes of members are slower. The likely cause is that [a share now syncs first and never skips its snapshot](presenting-snapshots.md), but we did not measure that fix by itself.

`burst` has not been measured.
