# A newcomer got a further board's deleted text although the other writer was online

**Found by** a model tester of 230106d0. The other writer had only ever used the first board.

**Cause.** Relays never asked that writer to confirm, and the add gave up after 3 s.

**Fix.** The newcomer starts from the presented snapshot, confirmed or not.

**Test.** `a_hire_gets_no_deleted_text_of_any_board_while_the_other_writer_uses_only_the_first`

**Cost.** See [presenting a snapshot](../presenting-snapshots.md#costs).
