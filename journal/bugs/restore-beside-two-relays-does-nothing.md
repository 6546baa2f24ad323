# Beside two relays, a restore succeeded and changed nothing

A model tester of 230106d0 found it. `export()` gave the same old copy, and did not say so.

**Cause.** The package gave up reading once it had been without a majority for 5 s. On a device that had been cut off for longer, that was before its relay could answer. The restore then compared the version with the old copy.

**Fix.** While the device has a relay, a call waits until the board has caught up with it. A restore on a connected device that has not read the board rejects with `unavailable`. So does an export on a connected device whose sync has not ended or has left a claim, unless the app passes `ownCopy`.

**Not covered.** Offline, `export()` is still the device's own copy, as the manual has always said. Apps use it to save refused and unsent work.

**Tests.** `a restore beside two relays reads them first` and `an export ends although the board cannot be synced`, in `web/tests/export.test.ts`.

**Cost.** At first a restore no longer worked offline, as it had in 0.6.0. It does again, and `a version that the device has is restored offline` shows that. An export that cannot be confirmed takes up to 15 s to reject.

**Against 0.6.0's manual.** That promised the device's own copy after five seconds without three relays, so a connected program can now get a rejection. We kept the break, since a backup that silently lacks saved edits is worse. The changelog has the upgrade step, and the manual passes `ownCopy` where it rescues refused edits.
