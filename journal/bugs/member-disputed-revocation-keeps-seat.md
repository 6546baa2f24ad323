# Of two devices that revoked each other, one kept its seat

**Found by** a model tester of 6dba9c2, whose part was membership.

**How it showed.** A laptop and a stolen phone revoked each other on two sides of a partition. Both were listed as revoked, yet one went on reading and writing. In two runs of three that was the thief's.

**Cause.** The first revocation to reach a group took the other device's seat. Relays carried only revocations whose signer was still trusted, so nothing removed the winner. That was a [design](../disputed-revocations.md), but the manual said that both fall.

**Fix.** One rule: every revocation that stands in the directory is in force in every group.

Relays still wait 20 s before they carry an unconfirmed one. A revoker may hold three endorsements that it has yet to publish, which will void the thief's crossing revocation. Carrying that at once would cost the rightful device its seats.

**Cost.** After a true tie the user needs the recovery key or a third device, in every group. The directory already demanded that.

**Tests.** `two_devices_that_revoke_each_other_both_lose_their_seats`, in `crates/sim/tests/membership/disputes.rs`. Three tests there required that one rival keeps its seat. They now require that exactly the trusted devices do.
