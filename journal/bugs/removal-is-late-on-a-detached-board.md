# A removed user read its remover's edits on a detached board, or stayed there behind an add

**Fixed.** Model testers found both with five local nodes.

An admin removed a user from a space and went on typing on a board that follows it. The user got 0.3 s of that, or everything if the admin had been offline. The remover's edits waited only in a group that had a wish of its own, and the follower got one after the space's commit.
They now wait in every follower from the call until the user is out there. `a_removed_user_reads_nothing_that_its_remover_writes_on_the_board_after_the_call` shows it.

A removal was not even asked for in the follower while the device had another change open there, such as an add whose snapshot could not be uploaded. Each user's change is now asked for by itself, and a removal's call ends without waiting for adds. `a_removal_waits_for_no_add_on_the_board` shows it.

**Cost.** The remover's edits on followers wait for three commits and two confirmations.
