# A restore spread a later format to the end of the text

**Found by** a model tester of 290c7358.

**How it showed.** Ann made "two" bold and kept a version. Bob made "one two" bold, and Ann restored the plain text. All of it became bold.

**Cause.** Bob's opening mark was spared, and Ann's closing mark was deleted.

**Fix.** A mark is deleted only where the format in force is the version's. Each letter so has the format that it has in the version or on the board.

**Test.** `a_spared_format_ends_where_it_did`.
