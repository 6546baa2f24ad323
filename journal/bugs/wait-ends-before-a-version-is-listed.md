# A wait for the work so far could end before a version was listed

**Found by** the CI run of `no_call_loses_a_version` with `TESSELLATE_SIM_FOUND_ALONE=1`, before the release of 0.7.0.

**How it showed.** The wait could end between a version's upload being saved and the edit that lists it. An app that stopped then had no saved version.

**Cause.** The wait, which had just been [limited to the work so far](whensaved-starves-while-typing.md), took the upload's end for the version's.

**Fix.** `have_uploads_ended` also waits while the version's draft exists, which lasts until that edit is made (commit 3c75c291).

**Test.** `no_call_loses_a_version`, with that variable.
