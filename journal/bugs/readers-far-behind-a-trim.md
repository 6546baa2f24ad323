# Readers ran far behind, and one reloaded a snapshot without end

**Found by** a model tester, as a lead. After 150 s of faults on real processes, with `trim_grace_s = 0`, three readers took 12 to 19 s to catch up with a board. Each got everything in the end.

**What the record shows.** All three had just loaded a snapshot, and one still had only 540 of 1,439 edits ten seconds later. The edits that they lacked were up to 135 s old, though a snapshot was due every 15 records.
So the board had not been trimmed for that long, and they were reading 23 large edits, each after the one before it in its stream. [Writers that decline each other's snapshots](writers-decline-each-others-snapshots.md) would explain that, and the run had the removals and crashes for it.
The record has no logs of the writers' checks, so that is not proved.

**A wrong guess.** We blamed the short grace period. A reader whose blob has been freed asks for snapshots again after 1 s, but then only every 7.5 s, so we made that wait start short after each snapshot.
In 40 simulated runs with no grace, a large edit every 225 ms and a line of 2 Mbit/s, readers were 1.8 to 6.4 s behind, and the change altered not one of the figures. We took it out.

**What it did find.** A reader that lacked a blob loaded every snapshot that it was offered, each time that it asked. With a blob that never comes, that was the whole board every 7.5 s, for as long as it was open.
It now remembers which it has loaded.

**Test.** `a_reader_that_lacks_a_blob_loads_each_snapshot_once` in `crates/sim/tests/edits/snapshots/loose_ends.rs` counted ten loads in a minute.
