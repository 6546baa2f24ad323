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

Each restore gives its copies a random client id, so two at once bring lost text back twice. We built [another design](restoring-with-shared-ids.patch), and took it out again before any release.

Its id was a digest of the version's id, the ids that are copied, and the places that they go to. Equal restores were then one update, which merged with itself. Restores from copies that lacked different parts still doubled text.

A model tester broke it in two ways within twenty minutes.

- One member's restore and undo deleted the note that another had restored offline, with all that he had typed in it. We had foreseen that, and wrongly judged it no worse than an undo after a single restore. But he had never seen her restore, and nor had she his work. No form of shared ids avoids this.
- Different words got one id, so documents differed. The first form had left the copied ids out of the digest by mistake. The patch has them.

Doubled words can be seen and deleted, and lost work cannot, so the random id stays.
