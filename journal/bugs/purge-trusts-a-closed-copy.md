# A purge erased the last version that anyone could read

**Fixed.** A model tester found it with the command line and five local nodes, on a board that release 0.8 had detached.

That release [left many versions open to the detacher alone](detach-loses-versions.md). Once the detacher had left the company, its colleagues could read them only on the old board. A purge then succeeded and erased them there, as it does in release 0.8.

**Cause.** The last pass took a version for moved if the new board listed it, whoever could see it.

**Fix.** A version that the purger can see on the old board, and nobody can on the new one, counts as left behind. It is copied again. If that would show it to a later member, the purge is refused until an admin opens or deletes it on the old board.

**Test.** `a_purge_erases_no_version_whose_copy_nobody_can_see`.

**Cost.** Such a purge can be refused. While the detacher is still a member the purge goes on, and colleagues see those versions again only once the detacher opens them.
