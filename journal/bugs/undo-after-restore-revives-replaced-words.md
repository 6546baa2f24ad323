# Undo after a restore brings back replaced words

A model tester found it before the release. Bob deletes "Friday", Ann restores it and makes it "Monday", and Bob's Undo gives "FridayMonday".

**Cause.** A deletion of a restore's copy does not stand against an Undo's copy of the original.

**Open.** No patch was built. By reading, making it stand would lose the words of a user who undoes a restore and then the deletion before it. The earlier code avoided it by dropping the deleter's later words.

**Test.** `Undo leaves out restored words that another has replaced` is expected to fail.
