# Two audits

Each was made by a model that wrote none of the system and did not read its implementation, so the verdicts here are
model-labelled. The harness is in [audit/](../audit/README.md). Neither audit ran on separate machines, so neither
played real power loss or a partition. Neither played a lying relay.

## The first

It listed 24 [promises](../audit/promises.md) and checked 17, in six runs of 17 faults and about 22,000 events each.

| Found | Outcome |
|---|---|
| With only stale or wiped relays in reach, `group add` was refused for good, and `group list` and `sync` gave incomplete answers with exit code 0. | Fixed in ca129ce. `audit/stale.py` keeps the case. |
| The guarantees left out two relays that missed a removal, and paused relays. | Both are now stated. |
| On ddbee0d the lab, as background load, reported `same_board` in 1 of 60 groups. No history was kept. | **Unexplained.** Not seen again in three repeats, in five later fault runs at 900 changes a minute, or below. |
| The simulator's progress check had been weakened, by 340 ms for each record and by skipping groups made only of copies. | Both were removed in 66e9337. Seed 12 now fails. |

## The second

It listed 25 promises and checked the same 17, on 8422995. These ran once each, all at the same time.

| Run | Size | Result |
|---|---|---|
| `local.py --full --seed 11` | 17 faults, 19,931 client events | All 14 rules hold, and 14 of 14 forgeries are caught. |
| `audit/load.toml` on those relays | 60 groups, 669 changes, 170 s | No violation. The generator lagged, so the run is void for figures. |
| `local.py --full --seed 12 --trim` | 17 faults, 20,893 client events | All 14 rules hold, and 14 of 14 forgeries are caught. |
| `stale.py` | | No answer was taken from stale relays. |

The load ended during the sixteenth fault. `local.py` itself was paused until then, so that it could not stop the relays early.

It also judged changes to fault tests.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The lab stops all of a fault's nodes before killing any (d045feb). | Yes. Nodes were still up when the checker took them for dead. | Yes. The checker is unchanged, and the kills are closer to simultaneous. |
| The browser's quota is set before the database exists (09cdef1). | Yes. Chromium caches a database's room, and let 3.2 MB past a 1 MiB quota that was set later. | It forces a real quota error. The old version was never committed, so its assertions were not compared. |
| The simulator's progress check is restored (66e9337). | Yes, too lax. | Stricter. It excuses a copy only if the group is one device and another copy works. |
| An edit leaves before it reaches the device's disk (811ecc4). | Yes. Its slow disk did not act on devices. | Stricter. It requires that the write is unsynced, and lost in some seed. |
| Seed 12 is pinned as a failure (81a19e4). | No. It shows a real defect. | No. The seed stops there, before its board and secrecy checks. The other 199 are as strict. |
| A copied member's return is tested apart (ba6c02b). | No. It showed a real defect, one time in eight. | For an ordinary member, yes. A copied one now gets another member's help. |

The last two record [known defects](../docs/guarantees.md#known-defects) and do not fix them.
