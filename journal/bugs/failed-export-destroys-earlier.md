# An export that ran out of room destroyed the earlier one

**Found by** a model tester who followed the manual, on the real programs.

**How it showed.** `board export --yjs --output` on a full disk exited with 1, and left the earlier export cut short. `attachment get --output` wrote in the same way.

**Cause.** The file was emptied and then written.

**Fix.** A regular file that exists is replaced in one step, as an operator's files are.

Our first version overwrote a read-only file, left a caller's `/dev/stdout` empty, and failed in a read-only folder or on a very long name, as a model tester showed. The file must now be writable, and is written in place in the other cases.

**Test.** `an_export_replaces_the_earlier_one_in_one_step`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.
