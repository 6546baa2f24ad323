# A version between two removals of one second loses a file

**Found by** a model tester, on the real programs: 4 of 4 runs on 3a858300, and 3 of 3 on release 0.6.0.

**How it showed.** Ann removes one file. Cy's `board save-version` syncs, and is stopped with `SIGSTOP` at 0.03 to 0.045 s of processor time. Ann removes a second file within that second, and saves a version. Cy resumes and exits with 0. Its version shows the second file, and `attachment get` fails after a restore.
It does not show if the removals are 3 s apart, or if Ann saves no version.

**Cause.** Both removals get the same tick, and Cy's version the next. Ann's version opens the second file's absence at the removals' tick, which covers Cy's.

**Fix.** One number cannot say which removals a version knew of, so [each version now names them](../what-a-version-holds.md#which-removals-a-maker-knew-of).

**Test.** `a_late_version_between_two_removals_of_one_second_keeps_the_second_file`. `one_between_removals_that_are_seconds_apart_does` is its control.
