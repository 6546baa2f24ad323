# The cases of 0.6, played on 0.7

Model testers left 88 scripts that each show a bug of release 0.6.0 on the real programs. We played 80 of them, and **78 pass**. One shows a known issue, and one has no verdict because its script is outdated.

## Method

The programs and the npm package were those of 91021c95, and the programs were a debug build with optimised dependencies. Later commits were not played. Three cases ran at a time, once each, on a machine of 32 cores that was busy with other tests.
Each case that did not pass then ran again with no other case beside it, though the machine was still busy. One pass does not prove the fix of a bug that depends on timing.

| Area | Cases | Played | Pass |
|---|---|---|---|
| Access | 15 | 15 | 15 |
| Clients | 10 | 10 | 10 |
| Operators | 16 | 16 | 15 |
| Saved | 18 | 14 | 14 |
| Secrecy | 4 | 4 | 4 |
| Synced | 3 | 3 | 2 |
| Versions | 18 | 18 | 18 |
| Overload | 4 | 0 | |

## The two that do not pass

| Case | First run | Again, alone | Do the README's known issues name it? |
|---|---|---|---|
| [`shard-moved-back-never-votes`](bugs/shard-moved-back-never-votes.md) | The bug shows: after 76 s, `board show` and a change still exit with 3. | The same, after 75 s. | Yes: "If three relays force a shard on with `--unchecked` in the middle of its move". |
| [`restore-beside-two-relays-does-nothing`](bugs/restore-beside-two-relays-does-nothing.md) | No verdict: `export()` rejects with `unavailable`, before the script reaches the restore. | The same. | No. That rejection is part of the fix, and the changelog has its upgrade step. |

Load explains neither. In the first, `status` now says that the owner cannot vote, and `/ready` fails. In 0.6.0 both said that it was ready.

The second script judges only the restore, and merely prints the export. A copy whose one change is `export({ ownCopy: true })` passed in three of three runs. The 78 do not include it.

## What this does not show

- The four cases of overload were left out, since the machine was busy.
- Four cases compile a Rust program of their own, and were left out because this run was to build nothing. They are [`saved-before-its-premise`](bugs/saved-before-its-premise.md), [`sdk-upload-pending-never-ends`](bugs/sdk-upload-pending-never-ends.md), [`typists-republish-a-paste-without-end`](bugs/typists-republish-a-paste-without-end.md) and [`work-beside-two-relays-grows-quadratically`](bugs/work-beside-two-relays-grows-quadratically.md).
- `old-paste-lost-in-new-group` is among the 78, but it was given 0.6.0 as the earlier release. Its bug needs a paste that 0.5.0 has queued, so this pass shows only that an upgrade from 0.6.0 keeps such a paste.

## All 88, on later code

The 84 cases that are not of overload ran once at 90c8601e, with a debug build and with 0.5.0 as the earlier release. **82 pass**, and the other two are the same two as above, with the same outcomes. The four of overload pass in three runs of three with release builds, of which one was at a308da35 and two at 1bcec9c8. That closes the three gaps of the last section.
