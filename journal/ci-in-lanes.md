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

## Two runs

Both had their dependencies built already, and shared the machine with other checkouts that were building and testing.

| Seconds | Beside eight checkouts | Beside two |
|---|---|---|
| Builds | 329 | 201 |
| Web | 757 | 556 |
| Real processes: tests, buckets, audit, upgrade | 342, 36, 100, 101 | 237, 32, 96, 99 |
| Simulator: as written, and founded alone | 726, 335 | 422, 237 |
| All | 1,404 | 890 |

From a fresh clone on a nearly quiet machine, all took 879 s, of which 252 were builds. The file that has since been moved after the lanes adds a minute.

A model reviewer compared the old and new scripts, and made each of 25 steps fail to see that the run does.

## What went wrong

- Bash forgets the status of a job that ended long ago, so three web files that had passed were called failed. A lane now leaves a file when it passes.
- Two of about 330 test clusters lost a port between finding it free and starting a node. We did not find who took it, and other checkouts were starting clusters too. The harness now lays such a cluster out once more.
- Each change had been tested by its own whole run of the simulator, which took 25 minutes on a shared machine. Merging first and running once on all cores took seven.
- `screens.test.ts` failed in two of three whole runs, in two different tests, and passed each time that it ran by itself. Both failures look as if the page still had work waiting after a reload. We did not trace that, or try 0.7 under the same load. The file is unchanged, and now runs after the lanes.
