# A sleeping writer kept a link's guest waiting

**Found by** a model tester, on the real programs, five times of five. It came with 91beb382, and no release had it.

**How it showed.** Two writers use one relay, and one is stopped with `SIGSTOP`. A guest who joined after a deletion waited for 30 to 92 s. With the other writer at another relay it took 0.2 s.

**Cause.** The relay asked one random session for the snapshot, waited 30 s or more, and could pick the same one again.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch still has the fault.

**Test.** None, since the mechanism is gone.
