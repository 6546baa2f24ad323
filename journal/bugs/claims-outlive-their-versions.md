# The hashes of a version's unknown ids outlive the version

**Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** A board with 256 checksums kept one version, and 20 more were made and deleted. Once it was emptied, its snapshot took 77 kB, against 2.7 kB before commit 1f0cdcd9. The tester had one run and two controls.

**Cause.** A version's announcement has short hashes of strings that [may name a later attachment](version-lacks-a-file-named-early.md). `Catalogue::pruned` keeps them while any older version is kept, and each version claims each string anew.
By reading, hourly versions beside a named one could add 32 MB a year.

**Fix.** A string is claimed once, by the first version that has it. Its hash stays until the board has no version, since later ones rely on it.
That also leaves room for more. A board may now have 16,384 claims of strings that it no longer has before each version is held to 256, where a real attachment could be crowded out from the first.

**Test.** `deleted_versions_leave_one_hash_of_each_string_that_looks_like_an_id` and `so_it_does_among_thousands_of_strings_that_look_like_ids`.

**What stays.** A board that keeps getting new strings of 64 hex digits keeps 17 bytes for each that a version has had. Folds must agree with those of release 0.6, which cannot drop a hash with its own version.
