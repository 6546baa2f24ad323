# A pardon did not bring back the devices that fell with the pardoned one

**Found by** a model tester, before the release of 0.7.0.

**How it showed.** A laptop had linked a phone, and that a tablet. A thief revoked the laptop and kept the tablet. The user's pardon of the laptop left the phone revoked for good, where release 0.6 brought it back.

**Cause.** Such a revocation now [revokes the phone by name](kept-device-is-revoked.md), and a pardon makes again every revocation of a device that it does not name.

**Fix.** The phone's revocation says that it only goes with the laptop's, by a name among its spared that no key has. A pardon of the laptop then names the phone too, and does not revoke it again.
Guessing that from the two lists would let a thief pass a genuine revocation off as such a one. The mark counts only if every revocation of the phone has it, and it never spares a device from another's revocation.

**Test.** `a_pardon_brings_back_a_device_that_fell_only_with_the_pardoned_one`.

**Cost.** 32 bytes in each such revocation.
