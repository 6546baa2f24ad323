# An invite link that waited through the upgrade from 0.3.0 behind a removal is refused

Found by a model tester, in the part on operators' tools.

**How it showed.** An admin on 0.3.0 asks for a removal and then a link while relays are down. After the upgrade the removal commits, and the link is refused as superseded. The refusal is reported, and a new link works.

**Cause.** Both intents name the same epoch, and the roster does not record who ended the links. Later releases sign the link only once the removal is decided.

**Fix.** The roster cannot tell who ended the links, but the device sees each epoch's effects. It now weighs a signed link as it does an unsigned one. If only its own earlier change has doomed the intent, it asks again under a new name, so that the old intent's refusal is not taken for the answer.
Anyone else's removal still refuses the link. Changing the roster's rule instead would have needed a new version of the rules.

**Test.** `a_link_that_was_signed_beside_an_earlier_removal_gives_way_only_to_another_admins`. It swaps two rows to make the state that 0.3.0 left, and uses no store of that release.
It replaces a test in the group rules that expected the roster to change.
