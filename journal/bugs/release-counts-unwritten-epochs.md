# A removal's release counted epochs that were on no disk

**Found by** a model's review of the [fix for forgotten epochs](record-committed-epoch-forgotten-in-crash.md), by reading. Only a script has shown it.

**How it showed.** An app was told of a removal although no relay had said that it had the epoch on disk. A crash of all five could then let the removed device in until the voters had finished the slot again.

**Cause.** A release waits for three holders. A page of epochs counted as its sender's word, though pages leave before the write. An epoch that any device carried to a relay counted as that relay's own write.

**Fix.** Only the message that follows a write counts, and a relay now sends one after each page.

**Test.** `a_removal_is_not_released_on_word_that_came_before_a_write`, in `crates/relay/tests/epochs/serving.rs`.
