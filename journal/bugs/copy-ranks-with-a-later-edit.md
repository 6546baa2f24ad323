# An Undo could bring back an older edit of version 0.3 over a later one

**How it showed.** Seed 98 of `the last edit by version 0.3 counts` failed in a full run of the checks, and then in about half of 16 repeats. It had passed by chance before.

**Cause.** A shape's copy ranks by the number of writes up to its original. Yjs merges neighbouring deleted entries, and the count took in the whole merged entry. So a copy of an older write could rank with a later one. The two then shared a key, and their random Yjs clients chose the winner.

**Fix.** The original counts as one write. `a copy of an older edit by version 0.3 does not rank with a later one that came deleted` fails without that. The unchanged model test passed 12 of 12 times, and with 3,000 seeds.
