# Four commands said or did more than the device knew

**Found by** a model tester of 56be720, who saw two once and read the other two in the code.

| Command | What it did | Now |
|---|---|---|
| `board export --yjs --output` | With no relay, it overwrote a good export with an empty one, and exited with 3. | It leaves an existing file alone unless it has synced. |
| `attachment remove` | With no relay, it said that the board has no such attachment. | It says so only after a sync. |
| `device rename` | On a revoked device it exited with 0. | It exits with 1. |
| `recovery-key replace` | It said to keep both keys until `sync` succeeds, which it also does after a refusal. | It points to `changes --all`. |

**Test.** `a_device_that_has_not_read_the_board_neither_overwrites_an_export_nor_denies_an_attachment`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`, shows the first two. The other two have none.
