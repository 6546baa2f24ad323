# The notes are one text

In 0.3 the notes were Tiptap's tree in a `Y.XmlFragment`. A sentence that one user added offline was gone when another had made its line a heading or a list, or joined
it to the next. Undo of a list deleted the items that others had added. Both have one cause. Yjs can neither move a node nor change its type, so the binding deletes
the block and makes a copy, and whatever arrives later for the old block is deleted with it.

| Option | Verdict |
|---|---|
| Keep the tree, with one node type and the block's kind as an attribute | It mends headings. Joining and splitting lines still copies text between nodes. |
| Keep the tree, and rescue text that arrives for a deleted block | Yjs collects a deleted block's content, so no member is sure to see it. |
| One `Y.Text` with the block's kind on its line break, as Quill has it | Nothing is copied, and it looks like rich text. But two people's formats on one range can leave marks that Yjs tidies differently, and old notes are harder to convert alike. |
| One `Y.Text` of Markdown, in CodeMirror | Chosen. A heading is two characters and a join deletes one, so no edit replaces another's words. |

**Only the last was built.** The other three were reasoned about, and have no numbers. The cost is that users see the marks, such as `#` and `**`, though faint,
and that two people who make one line a heading at once get two marks.

## Old notes

Converting once, on the first device that opens the board, fails in two ways: two devices that do it at once double the notes, and an edit that 0.3 made offline arrives after it.
One fixed client id for the conversion mends the first only if both devices convert the same state. Otherwise they sign different content under one id, and boards differ for good.
Neither was built.

So each item of the tree gets a twin in the Markdown, whose id and neighbours follow from the item's own. Converting any two states gives updates that agree where they overlap,
and converting again adds only what is new. A viewer converts in a private copy. It costs about 190 lines that use Yjs's internals, and the old tree stays in the document.
Words that are typed in a line which a late edit of 0.3 replaces are kept, but beside the new line and not inside it.

| Test | What it checks |
|---|---|
| `web/tests/notes.test.ts` | The cases above, in Chromium, with 25 ms each way on both lines. |
| `web/tests/models.test.ts` | 100 histories of 120 steps on five documents, in which old edits, conversions and new edits mix. Each letter ends up once, and the old ones in order. |
| `web/tests/old-board.test.ts` | A board and a late edit that the app of 83570da made. |
