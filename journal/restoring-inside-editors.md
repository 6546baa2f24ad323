# Restoring inside editors, and twice at once

## Runs

A restore gave the right Yjs document, and yet [garbled Lexical](bugs/restore-garbles-open-lexical-editors.md). A model tester counted 18 wrong editors in 2,400 restores, and lost text in 3 of 226 undone ones. Tiptap passed 600 of 600.

Lexical keeps a stretch of text as an embedded map followed by letters, which we call a run. Its binding replays each change's delta on a model of its own. From its source, two shapes break that: a line break inserted inside a run, and a map deleted ahead of letters that stay. An undo is the same delta reversed, so both directions count.

| Option | Result |
|---|---|
| Put copies behind what is deleted, as the tester suggested | Not built. The undo would then have the bad order. |
| Keep only whole blocks at the end of a gap | Not built. Letters with common ids change runs too, when Lexical joins two. |
| Replace every paragraph that differs | Not built. It would lose concurrent typing in that paragraph, for every editor. |
| **Keep a letter only if its run's head stays. In each gap, replace the loose letters first, and then whole runs.** | Built. Before it, 3 of 24 random histories with six restores each went wrong, and with it none of 200. A first form gave the letters and the runs the same neighbours where nothing lay between them, which random tests caught. |

The rule needs no knowledge of Lexical, and changes nothing for texts without embedded types. A restore that spares later work also spares the head of a run that has such work.

## Two restores at once

Each restore gave its copies a random client id, so two at once brought lost text back twice. The id is now a digest of the version's id, the ids that are copied, and the places that they go to. Equal restores are then one update, which merges with itself.

The content is left out of the digest, since an id outlasts a deletion and would let a newcomer test guesses of deleted words. The version's id and the copied ids fix the content anyway.

Restores from copies that lack different parts still double what both bring back. An id for each gap would narrow that, but would add a client to every state vector for each restored shape.

The price is that the two share their copies. If one undoes the restore, it is undone for both, with whatever the other has written inside restored shapes, just as if only the first had restored.
