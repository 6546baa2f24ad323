# An export that ran out of room destroyed the earlier one

**Found by** a model tester who followed the manual, on the real programs.

**How it showed.** `board export --yjs --output` on a full disk exited with 1, and left the earlier export cut short. `attachment get --output` wrote in the same way.

**Cause.** The file was emptied and then written.

**Fix.** A regular file that exists is replaced in one step, as an operator's files are. That needs the right to write in its folder.

**Test.** `an_export_replaces_the_earlier_one_in_one_step`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.
