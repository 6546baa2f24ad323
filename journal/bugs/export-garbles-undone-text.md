# An export scrambled text that members saw right

**Found by** a model tester of 230106d0.

**How it showed.** After two undos, "We will ship nothing today" was exported and salvaged as "We will todayship nothing ".

**Cause.** Yjs's undo writes [crossed neighbours](crafted-orders.md), which were mended only for documents.

**Fix.** Exports and salvage name the mended neighbours. They do not pass the whole gate, which would drop edits that wait for others. A board that has imported the mended copy takes the original for the same item, so refused work ends once its export is imported.

**Test.** "undone text is exported in its order, and the example moves it" in `web/tests/moving-in.test.ts`. Also `an_export_names_the_neighbours_that_documents_are_told_of_and_is_no_rival_of_the_original`.

**Cost.** An export takes two more passes over the board.
