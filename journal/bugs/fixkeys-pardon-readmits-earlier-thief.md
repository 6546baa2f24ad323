# A pardon let an earlier thief back in

**Found by** a model tester of the [fix that brought pardons](member-undone-revocation-stays.md), before any release had it.

**How it showed.** A laptop revoked a stolen phone. Later the laptop was lost, and was revoked with the recovery key. The phone then asked for its seats, got them, and read and wrote.

**Cause.** The key pardoned every device that the lost one had ever revoked. Nothing in a directory tells a thief's revocation from the user's own. The same list was also taken from the revoker's own copy of the directory, so a revocation that was asked for offline
pardoned too few, which the tester showed as well.

**Fix.** The key pardons the device that it is given to, and those that the user names to keep. That needs no list.

**Cost.** A user whose other devices a thief has revoked must name them.

## The directory trusted it too

As in 0.4.0, the directory voided all the lost device's revocations. The phone was listed as in use again, and got a seat in groups that the user entered later. That needed no `--with-recovery-key`: a device that has just been recovered signs with the key anyway.

**Fix.** The revoker first restates what its revocation would void, but for the pardoned (`crates/group/src/restating.rs`). It waits for a majority's list before it works that out. A restatement by the key voids the phone's own revocations in turn, so it repeats until nothing more comes back.
If the app has restarted and lost the key, the device signs them itself. Relays take restatements past a spent quota.

The neater rule would be for the directory to void only the revocations of pardoned devices. It would be atomic and need no lookup. But a thief can sign revocations without end, and voiding them all is what lets relays fold a swollen directory again.
For the same reason only devices that the directory shows are restated, and 16 others. A directory that is too large to look up does not hold up the revocation that mends it.

Working this through showed that a device which had fallen with its linker was never readmitted, since the roster wants a pardon for the linker. Pardons now name the linkers too, and a restatement keeps those out.

**Cost.** One lookup. A device that the user forgets to name stays revoked, and has to be linked afresh.

## A pardoned device could not use an invite link

A join carried no pardon, so a group that the user had meanwhile left refused it. `JoinPardoned` brings one, under the same rule as `Readmit`. A new intent needs no new version of the rules.

**Tests.** `pardons.rs` in the simulator's membership scripts.
