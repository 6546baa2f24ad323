# A chain that was joined by `cat` lost its intermediate

**Found by** a model tester, on the real programs. Release 0.6.0 has it too.

**How it showed.** The leaf's file had no final newline, or the second file had a byte order mark. `node --check` passed, and the node served the leaf alone.

**Cause.** The library skips a section that does not begin its line.

**Fix.** Each section is put on a line of its own before it is parsed, in keys too.

**Test.** `a_chain_keeps_every_certificate_however_its_files_were_joined`.

**Cost.** None.
