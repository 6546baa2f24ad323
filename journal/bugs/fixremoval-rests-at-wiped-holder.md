# An author stopped resending to a signer that had lost its disk

**Found by** a model tester of the [fix for large edits with two relays](data-two-relays-large-edit.md), before any release had it.

**How it showed.** An edit was saved at relays 0 and 1. Relay 0 went down, relay 1 came back empty, and relay 2 returned. The author's next edit was called saved, and no member could read either.

**Cause.** The outbox let a saved entry rest while its own relay had once signed for it and fewer than three relays could store. An old receipt does not show that the relay still has the record.

**Fix.** An entry rests only while every storing relay in reach has signed for it. Those two repair each other. Any other pair gets the entry again, which also brings its third receipt.

**Cost.** One more upload of waiting work when the pair of relays changes.

**Test.** `a_saved_edit_is_sent_again_when_one_signer_has_lost_it_and_the_other_is_gone`, in `crates/sim/tests/edits/space.rs`.
