# A relay's retired key still counted for new statements

**Found by** a model's review, by reading. Two cases are still [open](../../docs/known-issues.md). Only scripts have shown it.

**How it shows.** A lying relay that has another's retired key made a certificate from one honest vote. A member with three retired keys could carry relays an epoch that none had voted for. And with one such key, a liar makes a removed writer's late edit count.

**Cause.** Certificates, fences and proofs must stay valid for good, so any key that a seat has had will do for them.

**Fix, for votes and promises.** These already list incarnations, and an incarnation names its key. A signer may no longer list one of a later key than it signs with, and a node starts a new incarnation when its key changes.
So a retired key is in no quorum with a relay that has recorded the change.

**A fix that we undid.** Relays also took no epoch from a device if its certificate had only retired keys. A model tester then restored all five and rotated their keys, as after a break-in. Devices could no longer hand back the later epochs, so a removal stayed undone.
That needs only honest operators, where the attack needs three keys that they were told to destroy.

**Fix, for whole certificates.** The filter asked whether a key is retired today. What matters is whether it was retired before the group's newest epoch, and that epoch's votes list the keys that their signers knew.
So relays and devices refuse a later epoch, a checkpoint or evidence of a fork if two of its keys are older than two of those voters list. After a restore the newest epoch is older than the rotation, so the hand-back works.
Writing the tests showed that the same keys could also stop any group for good, with two made-up certificates.

Counting one key or one voter would let a liar void a sound certificate, by listing a key too early or signing with its own old one. With two, that takes two relays that vote for an epoch only after two others have decided the next and rotated.
It also ignores a true fork from before the rotation, on the side that has gone on since.

**Cost.** A rotated relay recovers as after a reboot, so it votes again only with three peers in reach. With two relays down, rotating a third stops changes until one is back.

**What is left.** A signature has no date. In this design, each remaining attack has an honest twin that must succeed.

| The attack | Its twin |
|---|---|
| A liar with one retired key makes a late edit count. | Two relays save an edit behind a cut. One is lost and replaced, and the other returns after the removal. |
| Three keys certify an epoch in a group that has had none since the rotation. | A device hands that epoch to two relays that were cut off, or to all five after a restore. |

We took that for a proof, and listed both under what cannot hold. A model reviewer moved them back, since the twins cover less than the attacks do.

- The first twin needs a relay that has lost its disk. One that only rotates could say under its new key what it had signed with the old, and nothing else would count. Only the lost relay's case [cannot hold](../../docs/guarantees.md#what-cannot-hold).
- A restore of all five is no tolerated fault, and could take an operator's word. In the test all five are up on sound disks, and three of them know that they never cast those votes.
  A rotation could likewise end only once the new key has signed for each group's last vote, so that relays which were cut off can check an epoch.

Neither was built. Both need a new kind of statement, and a pass over all that a relay holds at each rotation.

These would narrow the attacks without closing them, and were not built:

| Option | Outcome |
|---|---|
| Require current keys | Every board with a removed writer would lose saved edits at a rotation, and no history would verify. |
| Count a fence only in its signer's own log | Logs are not signed, so the liar would forge the log too. |
| Have each epoch name the keys in force, and refuse older ones in evidence about it | It changes the epochs' format and the chapters. The writer would seal its late edit in an epoch from before the rotation. |
| Have devices ask two current relays about a certificate with a retired key | It adds a round of witnesses to every start in an idle group, and a device with one relay in reach must go on anyway. |
| Take such an epoch back only at a relay that has rebooted | Every relay has, sooner or later. |

**Fix, for what devices carry.** A restore of all five needs no operator's word after all, since it shows: four or more relays begin new lives while one node recovers. The filter that was undone is therefore back, except for 90 days after that.
A relay that turns such an epoch away asks its peers for it. The cost is that two relays which are cut off cannot be handed an epoch of which two signers have rotated since, so edits in that epoch wait there.

A lying relay can still bring such an epoch, to peers and to its own devices. Asking for a second peer's word was worked through and not built: `Holds` names only a peer's newest epoch, so every refill would have to fetch each old history twice, and the liar's devices would be misled all the same.
For late edits, devices must agree on which count, so a relay's denial that comes later cannot help. They would have to refuse every receipt under a retired key until the new key has signed it again, while devices of 0.6 in the same group accept it. That was not built either.

**Tests.** `retired_keys.rs` in `crates/relay/tests/epochs` and `crates/sim/tests/membership`. `a_liar_with_another_relays_retired_key_cannot_make_a_late_edit_count` and `a_liar_with_two_retired_keys_brings_no_epoch_to_a_group_that_has_had_none_since` are expected to fail.
The first twin is in `crates/sim/tests/narrow_races.rs`.

**A third look built nothing.** A relay could hold back a peer's epoch under retired keys until a second peer holds that slot, which needs no second fetch and would pass the script. But the liar hands the same epoch to its own devices, so the group forks all the same.
Signing again at each rotation closes that only if devices refuse old certificates without the new signatures. That changes the wire, the relay's rows and the device's checks together, and leaves devices of 0.6 as they are.

**A fourth look built the second peer's word.** [The patch](retired-keys-second-peer.patch) holds back a peer's epoch under retired keys until two peers claim its slot. It is not in the code.

| Script | With the patch |
|---|---|
| The liar brings the forged epoch, as in the open test. | It is refused. |
| An honest peer has said that it holds the true epoch of that slot. | The forged one is taken, since a claim names only a peer's newest epoch. |

So it delays the liar only until the group's next change. It would also refuse a true old epoch from a relay's only peer, whose message looks the same. Our script for that failed without the patch too, and so shows nothing. Nothing was built for the late edit. Both still need the new key to sign again for what the old one signed.
