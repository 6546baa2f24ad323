# Baseline

The tag `baseline` is commit `c9be64a`, taken once the demo, `steady` and `saturate` had each run without a violation.

Relays, devices and emulated links all ran on one otherwise idle 32-vCPU AMD EPYC virtual machine. The baseline and a
later commit, `c98954b`, ran in turn, three times each. Figures are medians, with ranges.

```sh
tessellate-lab run workloads/steady.toml --time-scale 0.25 --report steady.json
tessellate-lab run workloads/saturate.toml --scale 0.2 --time-scale 0.17 --relay-cpus 0-5 --report saturate.json
```

| `steady`: 15 s, 10,371 devices, 20,360 edits/s | `c9be64a` | `c98954b` |
|---|---|---|
| `seen_excess_ms` p50 | 7 | 6 |
| `seen_excess_ms` p99 | 156 (101–173) | 16 (15–16) |
| `saved_excess_ms` p99 | 161 (109–165) | 28 (28–28) |
| `commit_ms` p99 | 930 (778–1,032) | 549 (545–623) |
| Relay CPU per edit, µs | 186 (179–196) | 186 (184–189) |
| Relay memory, MiB | 1,652 | 1,234 |

| `saturate`: 10 s, 2,000 groups, nodes on 6 processors | `c9be64a` | `c98954b` |
|---|---|---|
| Edits/s | 79,165 (64,275–146,094) | 118,128 (99,758–168,776) |
| Relay CPU per edit, µs | 60 (35–72) | 40 (29–46) |

- The `saturate` ranges overlap, so three runs do not show a gain there. At both commits its two readers fall
  seconds behind and catch up only while draining.
- One of the baseline's three `saturate` runs had two violations; the first was a reader left one epoch behind after
  the audit's newcomer was added. The cause was not found. No run of a later commit has shown it.
- The later lab makes one admin a group and the baseline's made all members admins, so `commit_ms` is not like for like.
