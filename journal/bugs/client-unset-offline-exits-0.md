# `board unset` exited with 0 offline, and deleted nothing

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A member who had not read the key ran `board unset` with no relay in reach. It exited with 0, and the key stayed on every board.

**Cause.** The command gave up reading the board halfway to its deadline, and ignored that. There was nothing to delete in the old copy, and an empty outbox counted as saved.

**Fix.** An edit exits with 0 only once the board has been read. If reading is slow it is first made on the old copy, so that it can be saved meanwhile, and made again if the board that is then read does not show it. If there was nothing to delete and no majority confirms that, it fails and changes nothing. We first postponed that request, and a model tester showed that it then deleted a value which another member saved later.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `an_edit_of_a_board_that_could_not_be_read_is_not_confirmed`.

**Cost.** A command whose edit is saved, but which cannot read the board in time, now exits with 3.

Postponing every offline edit as a request would be one rule less. But each would then replace whatever others wrote in the days between, where an offline edit of any other client is concurrent with those.
We later [tried that for `set`, and undid it](offline-set-loses-to-an-older-value.md).
