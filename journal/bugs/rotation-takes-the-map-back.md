# A key rotation took a relay back to a machine that was gone

**Found by** a model tester of 230106d0.

**How it showed.** A machine was replaced while a proposal went round. Applying that dropped the healthy node, and the whole relay was out.

**Cause.** A proposal carries a map, a new key's map always wins, and no command compared the versions.

**Fix.** `endorse` and `amend` refuse a rotation with an older map. A proposal that gives a seat to the same name anew says so, since its map is rightly the first. `endorse` also refuses a replacement that fewer than three relays could fill.

**Still open.** A second model tester ran `amend` on another operator's file, which never has the newer map, and the relay was out again. No check of a file can close that, and `amend` holds no key with which to ask a node. We had nodes sign their newer map with the new key, and undid that, since it served [a retired key](retired-key-gets-its-map-signed.md) and [a replaced machine](sleeping-node-takes-the-map-back.md) too. [The patch](rotation-takes-the-map-back.patch) keeps it. Refusing maps during a rotation would keep an operator from replacing a dead machine.

**Test.** `nodes_keep_their_map_through_a_rotation_that_is_applied_to_an_older_file` is expected to fail. The fixed part has `a_rotation_that_would_take_the_map_back_is_refused` and `no_operator_is_replaced_while_too_few_others_could_refill_its_seat`.

**Cost.** A replacement under the same name needs release 0.7 for all three commands.
