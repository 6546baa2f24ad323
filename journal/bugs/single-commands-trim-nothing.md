# Single commands got nothing trimmed

A model tester of 6dba9c2 saw boards stay untrimmed under short visits, and an online editor take no snapshot for 60 s in one set-up in six. The audit had seen a group keep all its epochs.

**Causes.**

- A relay waited 30 s or more for a writer that it had asked, although that writer had left. Whoever came meanwhile was not asked. This fits the idle editor, but that run was not traced.
- For 4 s and more after a proposal, a relay asked no writer that had only just opened the board.
- A command ended before its snapshot's check, which takes a download and a round of witnesses.
- A checkpoint needs a lookup for each device that has never rotated. That begins after the command's own commit, and the command had ended by then.
- A device that committed a removal before its first rotation ruled out checkpoints until it rotated, and for good if it was lost. That rule was left over from version 2 of the rules, in which any new leaf might have been a rotation.

**Fixes.** A relay remembers the session that it asked, and asks again once that has gone. It asks a newcomer to confirm at once. A command keeps its boards open, and stays up to 3 s for a snapshot or checkpoint, unless fewer than three relays store or the group is refused.
From version 3 of the rules on, a device that has not rotated is seated from its published package whatever it has committed, as a reset already did.

**Wrong guess.** The first fix alone passed in the simulator, where a visit lasts several wide-area round trips. On real processes a command takes far less, and nothing was trimmed.

**Option.** `Client::close` could wait by itself, but it promises not to wait for relays. So programs have `finish_upkeep`. The npm package has no such call, and its short visits are shown only by the simulator's test.

**Tests.** `short_visits::a_board_that_only_has_short_visits_is_trimmed`, `a_writer_that_comes_online_is_asked_at_once_if_the_last_one_has_left`, `a_device_that_committed_a_removal_and_never_rotated_is_seated_while_it_is_away`, and on real processes both tests in `end_to_end/single_commands.rs`.

**Cost.** A command that is asked for a snapshot ends up to 3 s later, after its output. The rules accept a checkpoint that release 0.4 would refuse.
