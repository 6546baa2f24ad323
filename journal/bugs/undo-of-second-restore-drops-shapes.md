# A shape vanished after Undo of a restore had brought it back

**Found by** a model tester, on the real programs, before the release.

**How it showed.** Ann deleted a box, restored a version that had it, restored one that did not, and pressed Undo. The box was back and saved, and left the board at anybody's next edit.

**Cause.** A deleter keeps a shape off the board until it sees that shape come back. It looked only at restores and at others' edits, and not at its own Undo.

**Fix.** It looks at every transaction but its own tidying.

Random histories then showed the opposite in 2 of 100 seeds. A restore copies the entries of `deletions` and drops them at once, and its Undo took back all that counted as the same entry, so a deleted shape returned. A restore's step now has no entries.

**Tests.** `a shape stays that Undo of a second restore brings back to its deleter`, and `in random histories Undo of a restore shows the board from before it`, which passes 300 seeds.
