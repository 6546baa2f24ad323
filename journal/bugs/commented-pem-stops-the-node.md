# A commented-out certificate stopped the node

**Found by** a model tester, on the real programs, in four forms of four. It came with [a fix](pem-chain-loses-its-intermediate.md) in 979b657b, and no release had it.

**How it showed.** Put `#` before each line of an old certificate or key in the node's PEM file, or name the `BEGIN` marker in a comment. `node --check` and the node then exited with 1.

**Cause.** The fix began a new line before every marker, also inside a comment.

**Fix.** Only a section that directly follows another gets a line of its own. That was not run again on the real programs.

**Test.** `a_chain_keeps_every_certificate_however_its_files_were_joined`.
