# A native board showed an edit ahead of its author's earlier one

**Found by** a model tester of 6dba9c2, who checked a record of clients' requests against the promises.

**How it showed.** A removed writer's first edit waited for its fences, while another member's copy of the second was merged at once. The board showed "second" without "first",
which Yjs never does. Under load, three boards in that state lost shown edits by being closed and opened.

**Cause.** `yrs` integrates a block past a gap in its author's ids. The earlier fix held a block back only behind what was waiting inside `yrs`, and here the first edit had never reached it.

**Fix.** The core's [gate](merge-nested-types-crash.md) holds a block until its author's earlier ids have passed, whichever stream brings them, and again in the same way after a reopening.

Release 0.3 skipped some updates, so some boards have a gap for good, and native devices have always shown what follows it. Holding back for ever would hide that. We looked for a way to tell those
gaps from passing ones, but a stored state of 0.4 may hold either. So a device stops waiting once it is synced and no record is in doubt, and notes that for its next opening.

**Tests.** The first two in `crates/sim/tests/edits/odd_updates.rs`. The simulator's checks and two scripts used to ask `yrs` whether something waits, and now ask the board's state, where it does.

**Cost.** A board with a lasting gap shows what follows it only after its first sync with this release.
