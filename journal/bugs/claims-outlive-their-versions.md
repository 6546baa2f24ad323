# The hashes of a version's unknown ids outlive the version

**Open.** **Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** A board with 256 checksums kept one version, and 20 more were made and deleted. Once it was emptied, its snapshot took 77 kB, against 2.7 kB before commit 1f0cdcd9. The tester had one run and two controls.

**Cause.** A version's announcement has short hashes of strings that [may name a later attachment](version-lacks-a-file-named-early.md). `Catalogue::pruned` keeps them while any older version is kept, and each version claims each string anew.
By reading, hourly versions beside a named one could add 32 MB a year.

**Fix and test.** There is neither.
