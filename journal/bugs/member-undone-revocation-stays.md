# A revocation that the recovery key had undone stayed in every group

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A thief revoked the user's laptop. The user revoked the thief with the recovery key, and the laptop was listed as in use again. It and all that it linked stayed out of the user's groups for good.

**Cause.** The directory voids a thief's revocations. A roster's list only grew, and does not say who signed what.

**Fix.** The recovery key's revocation now *pardons* the revoker and [those that the user names](fixkeys-pardon-readmits-earlier-thief.md), by names in its list of spared devices, so its format is unchanged. A pardoned device asks for its seat with `Readmit`,
which brings that revocation and takes the pardoned entries off the roster's list. Relays vote for it only if the directory trusts the device and has the revocation in force.
A device that learns of its pardon asks in each group that has removed it. The revoker uses the key's seats meanwhile, so it needs nobody where its user is an admin.

The first design took any revocation by the recovery key as leave to ask. Every revoked device of such a user could then have made the group turn it away once every ten seconds.
Now only a device that was pardoned and revoked again can, and it draws on the allowance for outsiders, not on its user's.

A new intent needs no new version of the rules, since no old epoch holds one.

**Tests.** `a_device_whose_revocation_the_recovery_key_has_undone_gets_its_seats_back`, and `a_pardon_is_of_no_use_after_a_later_revocation` for the thief's side.

**Cost.** 32 bytes for each pardon. Devices of 0.4.0 cannot follow a group past a `Readmit`. A user whom 0.4.0 has left in this state revokes the thief with the key once more.
