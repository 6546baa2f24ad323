# With a full disk, an export overwrote a good one and exited with 0

**Found by** a model tester of b09d033, whose part was the command line.

**How it showed.** `board export --yjs --output` said that it had left the file alone, and then wrote the device's stale copy over it.

**Cause.** A store that cannot be written counts as failed, so the command went on to salvage it. That path had no check for an existing file, and called a copy whole if no row was damaged.

**Fix.** A salvaged update overwrites no file. It always exits with 1, since it was not synced.

**Test.** `unsent_work_outlasts_damage_to_any_other_row`, in `crates/tessellate/tests/end_to_end/damaged_stores.rs`.
