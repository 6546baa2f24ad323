# A newcomer's version took a file from a late one

**Open.** **Found by** a model tester, on the real programs, six times of six.

**How it showed.** Cy is paused while it saves a version. Ann removes a file and adds a newcomer, who saves a version too. Cy's version then showed the file, and nobody could get it.
To repeat it, start with a board that has a version and an attachment. Stop Cy's `board save-version` with `SIGSTOP` after its sync, which was at 0.03 to 0.05 s of processor time. Ann removes the file and adds the newcomer, and a third writer confirms that snapshot. The newcomer saves a version, and Cy is resumed and exits with 0. `attachment get` then says "has been removed".
It did not show in three runs without the newcomer's version. Release 0.6.0 kept the file in two runs of two, but the pause may have missed the moment there.

**Cause.** The newcomer had started from a snapshot that had forgotten the removal's tick. So both versions got the same tick, and the newcomer's note of the file's absence covered Cy's too.

**Tried.** [A patch](newcomers-version-empties-a-late-one.patch) adds one to a version's tick for each forgotten removal that no version has disowned. Going by the date was rejected, since a version of a stale board would then follow removals that it has missed.
With it the ticks differ as they should, and the other 51 scripts of versions pass. But this one still fails, since no device audits, so nobody objects and the release stands. That is not traced. Cy may load the snapshot and so lack the removal's note when it meets the notice, which is the only time that it asks whether a held file is freed.
The patch has not been run on the real programs. It would also leave the case in which Cy knew of another removal that the snapshot has forgotten.

**Test.** `so_it_does_although_a_newcomer_has_saved_a_version_since` is expected to fail.
