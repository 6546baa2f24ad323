# An invite link that waited through the upgrade from 0.3.0 behind a removal is refused

Found by a model tester, in the part on operators' tools. It is not fixed.

**How it shows.** An admin on 0.3.0 asks for a removal and then a link while relays are down. After the upgrade the removal commits, and the link is refused as superseded. The refusal is reported, and a new link works.

**Cause.** Both intents name the same epoch, and the roster does not record who ended the links. Later releases sign the link only once the removal is decided.

**What a fix needs.** The stored intent may have been sent, so it cannot simply be signed again. The device would have to wait for its refusal, check that no other member's removal came between, and only then sign anew. That was not tried.

**Test.** `a_link_does_not_give_way_to_its_own_makers_earlier_removal` in the group rules' tests shows the roster's side, and is expected to fail. No test uses a store of 0.3.0 for it.
