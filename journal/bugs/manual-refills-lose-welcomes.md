# Moves and refills could erase every copy of a Welcome

**Found by** a model tester who followed the operators' manual.

**How it showed.** After one relay had been down and the other four had replaced their nodes, no recovery key could read its board. Five moves at once did the same while users edited, with no fault at all.

**Cause.** A device carries epochs to a relay without their Welcomes. That relay asked its peers for one only when a joiner did, and meanwhile passed the bare epoch on. An heir or a refilled node took it from whoever answered first, and never asked again.

**Fix.** A node notes each epoch that comes without the Welcome that its header names. A peer's listing of that group is then settled only when the peer has been asked for those that a seat still dates from (`owner/repair/welcomes.rs`).
So having caught up with a peer or a keeper includes its Welcomes. A node that gets one lists the board again, and its own peers ask in turn. It needs no timer, and a liar holds up only the catching up with itself.

| Design that lost | Why not |
|---|---|
| Refuse bare epochs from peers | Most old epochs are bare, since spent Welcomes are dropped. |
| The keeper hands over all its Welcomes | They are most of a large group's bytes, and it does nothing for a refill. |

**Test.** `a_welcome_outlasts_moves_and_refills_beside_a_relay_that_a_device_has_told_of_its_epoch`.

**Older stores.** The first fix noted only the epochs that came after it, and we judged that enough, since whoever copies a bare epoch asks all the others. A second model tester began five moves under release 0.4.0 and ended them after the upgrade. The heirs had their bare epochs already, and the keepers erased the only Welcomes.
A node now searches its groups once, 320 a second, and releases no keeper before that has ended. `heirs_with_older_stores_find_the_welcomes_that_they_lack_before_they_release_their_keepers` shows it.
