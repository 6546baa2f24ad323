# Revoking in thousands of groups

## The problem

Revoking took about 2 s at 250 groups. At 3,000 it did not finish, and other users of those relays stalled. The simulator showed two requests a group and no repeats,
so we [guessed](a-majority-for-devices.md#what-revoking-costs) that all commits started at once and then timed out.

## What was found

The guess was half right. With only 128 groups under way at a time, 3,000 still did not finish, though the nodes used under half a core. A profile showed why.

Relays and committers often ask whom a waiting intent would remove: for each candidate committer, at each message about the group. For a revocation, the answer checked its signatures every time.
That was 44% of the busiest relay's main thread. The simulator had hidden it, since it remembers signatures and gave processors no time.

The revoked device made it worse while it was online. It carried its own revocation to every group, where it could not commit it.

An intent now checks its revocation once, when it is parsed, and a revoked device keeps quiet.

## Figures

[The workload](revoking-in-many-groups/workload.toml), with the regions' delays, on one 32-vCPU machine that other work kept at a load of 45 to 70. Each row is one run.

| Build | Groups | Revoking | Others' slowest 1% of edits, beyond distance | Longest stall |
|---|---|---|---|---|
| 128 groups at a time, and nothing else (void) | 3,000 | Not done in 85 s | 1,810 ms | 6.1 s |
| 256 at a time, and one check (79723eb) | 3,000 | 18.4 s | 326 ms | 1.8 s |
| The same (ff6b652), at a load of 48 | 3,000 | **10.1 s** | 93 ms | 0.9 s |
| The same | 250 | **0.95 s** | 39 ms | 0.2 s |

That is 3.4 ms a group at 3,000 and 3.8 at 250. Calm, the slowest 1% took 16 to 31 ms. The single check was not run without the limit, so the limit's own gain is not known.

The limit sets the pace: 256 groups for each commit's three round trips. A higher one would end sooner and cost bystanders more. A group that is stuck gives up its place after 5 s,
but not while the device has no majority, or all would start together when that returns. Link codes are paced in the same way.
