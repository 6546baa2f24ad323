# A relay's retired key still counted for new statements

**Found by** a model's review, by reading. **It is open for receipts and fences, for a liar with two retired keys, and for a member with three.** Only scripts have shown it.

**How it shows.** A lying relay that has another's retired key made a certificate from one honest vote. A member with three retired keys could carry relays an epoch that none had voted for. And with one such key, a liar makes a removed writer's late edit count.

**Cause.** Certificates, fences and proofs must stay valid for good, so any key that a seat has had will do for them.

**Fix, for votes and promises.** These already list incarnations, and an incarnation names its key. A signer may no longer list one of a later key than it signs with, and a node starts a new incarnation when its key changes.
So a retired key is in no quorum with a relay that has recorded the change.

**A fix that we undid.** Relays also took no epoch from a device if its certificate had only retired keys. A model tester then restored all five and rotated their keys, as after a break-in. Devices could no longer hand back the later epochs, so a removal stayed undone.
That needs only honest operators, where the attack needs three keys that they were told to destroy. Relays cannot tell the two apart, so the test of the attack would show the filter's return.

**Cost.** A rotated relay recovers as after a reboot, so it votes again only with three peers in reach. With two relays down, rotating a third stops changes until one is back.

**What is left.** A receipt or a fence lists no incarnations, and a certificate without one honest vote lists what its forgers like.

| Option | Outcome |
|---|---|
| Require current keys | Every board with a removed writer would lose saved edits at a rotation, and no history would verify. |
| Count a fence only in its signer's own log | Logs are not signed, so the liar would forge the log too. |
| Have each epoch name the keys in force, and refuse older ones in evidence about it | This would close it for removals after a rotation. It changes the epochs' format, and the chapters that newcomers read. Not built. |
| Have devices ask two current relays about a certificate with a retired key | This would close the fork. It adds a round of witnesses to every start in a group that has been idle since a rotation. Not built. |

**Tests.** `crates/relay/tests/epochs/retired_keys.rs`. `a_liar_with_another_relays_retired_key_cannot_make_a_late_edit_count` and `a_member_with_three_retired_keys_cannot_bring_relays_an_epoch` are expected to fail.
