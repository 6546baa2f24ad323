# A key rotation took a relay back to a machine that was gone

**Found by** a model tester of 230106d0.

**How it showed.** A machine was replaced while a proposal went round. Applying that dropped the healthy node, and the whole relay was out.

**Cause.** A proposal carries a map, a new key's map always wins, and no command compared the versions.

**Fix.** `endorse` and `amend` refuse a rotation with an older map. A proposal that gives a seat to the same name anew says so, since its map is rightly the first. `endorse` also refuses a replacement that fewer than three relays could fill.

**A second find.** A model tester ran `amend` on another operator's file, which never has the newer map, and the relay was out again. No check of a file can close that. We had nodes sign their newer map with the new key, and undid that, since it served [a retired key](retired-key-gets-its-map-signed.md) and [a replaced machine](sleeping-node-takes-the-map-back.md) too. [The patch](rotation-takes-the-map-back.patch) keeps it.

**Its fix.** `amend` [asks the relays](../asking-for-the-newest-federation.md) for their newest file first, and refuses the outdated proposal. A map that is signed in the seconds between that and the change's arrival was still void.

**Test.** `nodes_keep_their_map_through_a_rotation_that_is_applied_to_an_older_file`, `a_rotation_that_would_take_the_map_back_is_refused` and `no_operator_is_replaced_while_too_few_others_could_refill_its_seat`.

**Cost.** A replacement under the same name needs release 0.7 for all three commands. `amend` needs two relays in reach, or `--unchecked`.

## A map that follows `amend`

The gap lasts until the amended file reaches a node, which can be hours. `amend` cannot close it, since it has no key and has already ended.

**Fix.** The signer closes it. Relays note every endorsement before it is made, so a command that is about to sign a map asks them. It refuses if three operators back the operator's own new key. It asks only if the file of keys has a key that the federation lacks.

| Option | Outcome |
|---|---|
| Refuse from `keygen --add` on. | It needs no relay and leaves no race, but a spare key or an abandoned proposal would block every map. Not built. |
| Refuse under `--unchecked` too. | That flag promises to ask no node, and is how a dead machine is replaced. Not built. |
| **Refuse once three back the key.** | Chosen. |

**Tests.** `no_map_is_signed_that_a_rotation_on_its_way_would_void`. Two older tests sign such a map on purpose, to see `amend` refuse the proposal, and now pass `--unchecked` for that.

**Cost.** Between the third endorsement and the rotation's arrival, `apply` and the other commands sign no map. While a new key waits, each map costs a call to every node of all five relays.

**Under `--unchecked` too.** We had taken that flag to promise that no node is asked. It promises only that none has to answer, and this check refuses only on three operators' signatures. So it now runs with the flag as well. The two older tests sign their map with a file of keys from before `keygen`.

**What is left.** A command whose file of keys lacks the new key does not know what to ask about. A map that is signed at two endorsements is also void if the third, and `amend`, come before it has reached a node. `nor_is_one_void_that_is_signed_with_an_old_file_of_keys` is expected to fail.
