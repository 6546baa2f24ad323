# `board watch` ignored Ctrl-C while its output was full

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** With a reader that had stopped reading, SIGINT had no effect, and the home stayed locked.

**Cause.** It printed with a blocking write on the runtime's only thread, and listened for the signal anew in each round.

**Fix.** It prints on a blocking thread, under one listener that lasts for the whole command.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `watch_ends_on_an_interrupt_while_nobody_reads_its_output`.

**Cost.** Nothing that we could measure.
