# A second removal put a file into later versions

**How it showed.** A model tester of 230106d0 found it. After a repeated `removeAttachment`, a newcomer read the file through a version that was made without it.

**Cause.** Of two removals the later counted, so each version between them came to hold the file.

**Fix.** [A version's maker now says what it holds](../what-a-version-holds.md). The absence that it notes lasts until a restore, whatever removals follow.

**Test.** `a_second_removal_puts_an_attachment_in_no_further_version` in the simulator.

**Cost.** See the design.
