# A chain that was joined by `cat` lost its intermediate

**Found by** a model tester, on the real programs. Release 0.6.0 has it too.

**How it showed.** The leaf's file had no final newline, or the second file had a byte order mark. `node --check` passed, and the node served the leaf alone.

**Cause.** The library skips a section that does not begin its line.

**Fix.** Byte order marks are dropped, and a section that follows another directly gets a line of its own, in keys too. Our first form broke the line before every section, and a model tester found that one which was commented out then stopped the node.

**Test.** `a_chain_keeps_every_certificate_however_its_files_were_joined`.

**Cost.** None.
