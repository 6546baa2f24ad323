# `board versions` called an automatic version "null"

**Found by** reading the code.

**How it showed.** Without `--json`, an automatic version looked like one that a user had named "null".

**Cause.** A table's cell prints any value but a string as JSON.

**Fix.** The name's column is empty, which no name can be.

**Not chosen.** Printing nothing for every null is one rule. But `board show` would then print a null value as it prints an empty string.
And `changes` would get an empty column in the middle of a line, which a shell's `read` skips, so scripts for 0.5.0 would break.

**Test.** `an_automatic_version_is_listed_without_a_name`, in `crates/tessellate/src/device/versions.rs`.
