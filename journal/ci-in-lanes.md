# CI in lanes

A whole run took 55 minutes on 32 cores, in six stages that each waited for their slowest test, and no step recorded its time.

## What changed

| Before | Now |
|---|---|
| `cargo test` ran 30 programs in turn. | nextest runs one pool, with the seeds and other long tests first. |
| The native crates were built up to four times, with different features. | One build serves all. Only the other release of the upgrade is built apart, at the same time. |
| Thirty web files each packed, installed and bundled the package, at 11 s of processor time. Each asked cargo for the relays. | The harness is built once, and copied. |
| Web files ran six at a time, by name. | Eleven run at a time, longest first. |
| Stages ran in turn. | Three lanes run side by side. |

**Cores or priorities.** The first plan gave each lane its own cores. But the simulator needs about 8,000 core-seconds and has no clock to miss, while the browsers and real nodes are timed and often idle.
So the simulator runs at the lowest priority on all cores. Linux compares priorities only within a session, so the lanes must stay in one.

## The first run

It shared the machine with eight other checkouts that were building and testing, and its dependencies were built already.

| Step | Seconds |
|---|---|
| Builds | 329 |
| Web | 757 |
| Real processes: tests, buckets, audit, upgrade | 342, 36, 100, 101 |
| Simulator: as written, and founded alone | 726, 335 |
| All | 1,404 |

A model reviewer compared the old and new scripts, and made each of 25 steps fail to see that the run does.

## What went wrong

- Bash forgets the status of a job that ended long ago, so three web files that had passed were called failed. A lane now leaves a file when it passes.
- Two of about 330 test clusters lost a port between finding it free and starting a node. We did not find who took it, and other checkouts were starting clusters too. The harness now lays such a cluster out once more.
