# A group under newer rules kept the command line of 0.6 from revoking

**Found by** a model tester, before the release of 0.7.0.

**How it showed.** Once anyone had added the user to a group under version 5, `device revoke` of 0.6 exited with 1, asked for an upgrade and stored nothing. A device that had lately made a link code timed out in `sync` instead, and was told nothing.

**Cause.** The command first syncs every group, and fails if it has seen a Welcome under rules that it cannot follow. That code is released. The command of 0.7 goes on in that case.

**Fix.** A gateway gives a native session that lacks `safeguards` no such Welcome. It answers "not a member" without an epoch, so the device asks for no seat, gives the invitation up and ends its sync.
It also sends a refusal that says to upgrade. That is a quota's, because release 0.6 shows no other refusal's words. Release 0.6 drops such an invitation after a month, so the upgrade of a store reads the inbox again.
Sessions at the listener for browsers are left alone, since the npm package revokes in any case and has `needsUpgrade`.

| Other option | Why not |
|---|---|
| Seat no such device in a newer group. | Its key packages do not show its release, and a thief would seat it anyway. |
| Write invitations that 0.6 cannot read. | A thief writes the old kind, and the user is told nothing. |
| Only withhold the Welcome. | Every sync would wait for it, and the device would keep changing relays. |

**Test.** `a_native_device_of_release_0_6_is_told_of_a_newer_group_and_joins_it_only_after_its_upgrade`, with this release's code under the features and rules of 0.6.
The real program of 0.6 was run by hand. It revoked with and without the recovery key, linked, synced and was told to upgrade, and after its upgrade it read the group.

**Cost.** Each sync of such a device takes 2 s longer, and its `invite join` is refused where it used to wait. A gateway decodes its answers to native devices of 0.6 once more, and an upgraded device reads its inbox once more.
A revocation by 0.6 does not wait for the hidden group, to which relays bring it moments later.
