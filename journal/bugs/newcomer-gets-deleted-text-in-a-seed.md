# A newcomer gets deleted text in seed 560001371

**Open. Found by** a sweep of fresh seeds in the simulator, before the release of 0.7.0.

**How it showed.** A device was given text that had been deleted before it joined. The build was from about commit 4fc3d360.

**Cause.** It is not traced. `safeguards` is off and the add took 1 s, as in [another run](share-skips-its-only-wait.md). Commits 884fe0df and 07ee6469 have mended other such leaks since, and nothing shows that this was one of them.

**Fix and test.** There is neither. A seed plays another run after any change of timing, so trace it on that build, and then write a script.
