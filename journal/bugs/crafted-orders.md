# Some updates left items in different orders

**Found by** the developers, while they [fuzzed sequences of updates](merge-nested-types-crash.md).

**How it showed.** Members stored the same bytes, and their documents showed the letters in different orders. We thought that it took changed code. But three plain Yjs documents that edit, undo and redo in nested types differed in 22 of 6,000 random histories.

**Cause.** Yjs converges only if an item's two neighbours were next to each other for its author. We had believed that telling this takes the order of the whole sequence. It takes only the tree of left neighbours.
A model of Yjs's algorithm, with any neighbours, gave different orders in 258 of 40,000 small cases, and in none once the second kind below was left out.

| The right neighbour is | What goes wrong | Documents are told of |
|---|---|---|
| The left one, or earlier in the same run of typing | A library cuts the run at both, and takes the wrong piece for the left one. That depends on how the run was cut before. | None |
| A descendant of a sibling that the item would pass | The item stops among those of the sibling's descendants that have arrived. | That sibling |

**Fix.** The gate keeps each run's left neighbour and depth (`document/lineage.rs`), and gives documents the other right neighbour. Stores and snapshots keep the original, and [exports did too](export-garbles-undone-text.md). A document's own copy of such an item is not refused as a rival.
A native document is also filled afresh if a gap that was given up is filled, since an author's items then come out of order.

**Failed attempt.** We first withheld such items, like others that no document writes. Before that landed, we ran the rule over 555,751 items from plain Yjs. It caught 431, since Yjs's undo can name one item as both neighbours.
Withholding them would have hidden restored text, and refused the undo. All 15 histories that differed among 4,000 had such an item.

| Other option | Why not |
|---|---|
| Ignore every right neighbour | Honest text would come out in another order than its author sees. |
| Fill documents afresh, as after [rivals](signing-twice.md) | Every later edit in that text would need it again. |
| Mend the stored copy | Pieces of a block would be mended or not by what else had arrived, and then be rivals. |

**Limit.** Only what passes the gate is mended. The author's own document has merged the item as it wrote it, so its place there can differ through an insertion at the same spot at the same time, until the board is next opened with an empty document. `the author of a crafted update sees the order that members see` shows that with four letters, and is expected to fail.
We believed that this was all. But a document that the app fills by itself has the unmended item too, and can differ with no concurrent edit, each time it is loaded. It now [gets a reset](loaded-undo-shows-other-order.md).

**Checked.** With the core between them, the same 6,000 histories all ended alike, and no edit was refused. Yjs and `yrs` gave the same text for 90,000 crafted sequences.

**Tests.** `crafted_neighbours_leave_letters_in_one_order` in `crates/fuzz/tests/update_sequences.rs`, and two in `document/tests.rs`.

**Cost.** About 100 bytes of memory for each run of typing or of array items in an open board, and a few lookups for each block. Keys of maps cost nothing.
