# A group under newer rules keeps the command line of 0.6 from revoking

**Found by** a model tester, before the release of 0.7.0. It was never fixed, and ended when relays of 0.9 began to turn such devices away.

**How it showed.** Once anyone had added the user to a group under version 5, `device revoke` of 0.6 exited with 1, asked for an upgrade and stored nothing. A device that had lately made a link code timed out in `sync` instead, and was told nothing.

**Cause.** The command first syncs every group, and fails if it has seen a Welcome under rules that it cannot follow. That code is released. The command of 0.7 goes on in that case.

**A fix that was undone.** With [the patch](new-group-stops-old-device-revoking.patch), a gateway gives a native session that lacks `safeguards` no such Welcome. It answers "not a member" without an epoch, so the device asks for no seat, gives the invitation up and ends its sync.
It also sends a refusal that says to upgrade. That is a quota's, because release 0.6 shows no other refusal's words. Release 0.6 drops such an invitation after a month, so the upgrade of a store reads the inbox again.
Sessions at the listener for browsers are left alone, since the npm package revokes in any case and has `needsUpgrade`.

| Other option | Why not |
|---|---|
| Seat no such device in a newer group. | Its key packages do not show its release, and a thief would seat it anyway. |
| Write invitations that 0.6 cannot read. | A thief writes the old kind, and the user is told nothing. |
| Only withhold the Welcome. | Every sync would wait for it, and the device would keep changing relays. |

The real program of 0.6 then revoked, linked and synced, and read the group after its upgrade.
But a model tester had it replace the recovery key. That exited with 0 while the hidden group had a seat only for the old key, so the group was lost with that key. A revocation that says to upgrade loses nothing, so we undid the fix.
A further attempt would have to refuse that replacement too.

**Test.** None can show it, since the fault is in the released command line, which the tests do not have.
