# With one relay down, a second one's slow disk stalls changes

**Found by** a model tester of the [round of assents](one-liar-can-fork-a-group.md). Rerunning its case on real processes showed that the first fix covers only a committer that keeps its ballot. **It is open.**

**How it shows.** One relay is down, and another takes 3.9 s for each write. A command's change takes 27 to 31 s, where two writes would take 8. With that relay down as well it takes 0.1 s.

**Cause.** The slow relay answers just too often to count as silent, so its promise is needed. A device that has just started must gather promises, and loses its turn while it waits. Each new turn takes a new ballot, and so another write.

**What failed.** [The patch](slow-fourth-disk-stalls-changes.patch) blames no committer while its own relay lacks promises. The script then passes, and the real case takes 19.5 s.
But it broke two tests: committers stayed for over a minute with a relay that hears no promises, and a proposal on a narrow line was sent twice.
Counting a relay as silent whose last write took most of the 4 s was not tried. It would shorten the silence that a liar needs for a fork.

**Test.** `a_device_that_starts_anew_for_each_change_keeps_its_turn_while_that_relay_promises` is expected to fail.
