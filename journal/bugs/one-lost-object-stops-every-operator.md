# One relay's lost object kept all others from catching up

**Found by** a model tester of 230106d0.

**How it showed.** An unsaved attachment was lost from the only bucket that had it. The other four relays were never level again, so their `rolling-restart` and `apply` failed.

**Cause.** The relay went on listing the blob, and its peers went on asking for it.

**Fix.** If the only relay that lists a blob has answered without it for 10 s, its claim is put off. It is still asked for, but does not count against being level. A lost object that all four peers say that they never had does not count against its own node either. [The design](../health-from-what-a-node-can-do.md) has the options.

**Test.** `a_blob_that_only_one_relay_had_and_cannot_read_keeps_no_other_from_catching_up`.

**Cost.** A node can be level without a blob that one slow relay alone has.
