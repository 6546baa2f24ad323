# A device that stepped back in a retired log never synced again

**Found by** seeds 92002457 and 64000005, on the day on which [logs were first retired](../retiring-logs.md). It was never released.

**How it showed.** The board was caught up and never synced, and the device went from relay to relay. Both seeds have a liar, so we first blamed that and the new verdict. The verdict was right, and one seed needed no lie.

| Seed | What the trace showed |
|---|---|
| 92002457 | A device on a narrow line loaded a snapshot while a round of witnesses was open. The old answers then named heads under the snapshot, which no hash could match. The round failed, and the device stepped back in four logs. The snapshot that it loaded next brought back only the two that its relay still named. |
| 64000005 | A liar exchanged the names of two retired logs, and the device stepped back in both. By the time it reached an honest relay, that had erased them. |

**Cause.** The cursor kept the mark, but not all the logs that it stands for. Each relay's heads named only the mark, so the device was not behind and had no reason to load the snapshot. Each witness named the logs themselves, so no round succeeded.
A witness names them if the board has at most five logs, or up to 64 in a routine check. Devices retire logs only past 64, so it takes a writer that retires early, as those in seeds do.

**Fix.** When a round fails, the device looks at its own relay's witness. If that holds an unread log which the relay's heads leave to a mark, the device forgets its marks. It is then behind, and loads the snapshot as any reader does that lacks one.

| Option, not built | Why not |
|---|---|
| Forget the marks at each step back | The next load takes the mark again while it leaves a contradicted log alone. A log that is read again and not yet confirmed is also lost when the relay stops naming it. |
| Abridge every witness | A routine question about an idle board would have to read its rows. |
| Believe any two witnesses | A relay that merely lacks a new log would make its devices load the snapshot in every round. |

**What remains.** The step back in the first seed is needless, since the answer was older than the snapshot. It costs a few failed rounds and one or two more downloads.
We could not make that show on the code of 0.7. In `a_reader_whose_witnesses_are_older_than_its_snapshot_loads_that_once`, and in four more worlds, the reader loaded it once.

**Test.** `a_reader_that_has_stepped_back_in_a_retired_log_loads_the_snapshot_again`, and the planted bug `keep-a-mark-without-its-logs`.
