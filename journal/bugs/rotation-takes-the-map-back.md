# A key rotation took a relay back to a machine that was gone

**Found by** a model tester of 230106d0.

**How it showed.** A machine was replaced while a proposal went round. Applying that dropped the healthy node, and the whole relay was out.

**Cause.** A proposal carries a map, a new key's map always wins, and no command compared the versions.

**Fix.** `endorse` and `amend` refuse a rotation with an older map. A proposal that gives a seat to the same name anew says so, since its map is rightly the first. `endorse` also refuses a replacement that fewer than three relays could fill.

**A second find.** A model tester ran `amend` on another operator's file, which never has the newer map, and the relay was out again. No check of a file can close that. We had nodes sign their newer map with the new key, and undid that, since it served [a retired key](retired-key-gets-its-map-signed.md) and [a replaced machine](sleeping-node-takes-the-map-back.md) too. [The patch](rotation-takes-the-map-back.patch) keeps it.

**Its fix.** `amend` [asks the relays](../asking-for-the-newest-federation.md) for their newest file first, and refuses the outdated proposal. A map that is signed in the seconds between that and the change's arrival is still void.

**Test.** `nodes_keep_their_map_through_a_rotation_that_is_applied_to_an_older_file`, `a_rotation_that_would_take_the_map_back_is_refused` and `no_operator_is_replaced_while_too_few_others_could_refill_its_seat`.

**Cost.** A replacement under the same name needs release 0.7 for all three commands. `amend` needs two relays in reach, or `--unchecked`.
