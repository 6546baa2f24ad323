# A node misses a block if no sibling answers at its start

This [has since been fixed](empty-blocklist-never-compared.md). The cause came from reading the code.

**Cause.** `Keeper::keep_comparing` asks three siblings at the start, and afterwards asks only if its own list is not empty. It does not check that any of them answered.
A node with an empty list then learns of a block only when a sibling, which calls one node at random every 5 s, picks it.

**Not built.** `compare` could return how many answered, and the first round could be repeated until some have.
