# The hashes of a version's unknown ids outlive the version

**Open.** **Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** An empty board's snapshot took 77 kB, against 2.7 kB before the change below. The tester had one run and two controls.

**Cause.** A version's announcement has short hashes of strings that [may name a later attachment](version-lacks-a-file-named-early.md). They stay in the board when the version has gone.

**Fix and test.** There is neither.
