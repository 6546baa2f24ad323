# `group remove` exited with 0 while the user stayed

**Found by** a model tester of 56be720, whose part was the command line.

**How it showed.** A removal exited with 3, and the same admin or another then added the user again. The next `group remove` exited with 0, and the user went on reading.

**Cause.** It came with [the fix that lets a repeated removal wait for its first attempt](clients-remove-exits-0-links-open.md). Any waiting removal of that user passed for this command's, whatever had happened since.

**Fix.** An earlier attempt stands in only if it is the device's last waiting change about that user, and the user is no member after it has ended and the group is synced. Otherwise the command asks again.

**Test.** `a_removal_that_waited_does_not_stand_in_for_one_after_a_new_add`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.
