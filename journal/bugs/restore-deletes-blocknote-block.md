# A restore that spared later words deleted their block in BlockNote

**Found by** a model tester of 290c7358.

**How it showed.** Ann turned a paragraph into a heading and kept a version. Bob typed into the heading, and Ann restored the paragraph. The block went, with its children.

**Cause.** The heading stayed for its later words, and the paragraph was copied beside it. The schema allows one, so the binding deleted their parent.

**Fix.** The element that stays stands in for the version's, and gets its content if both have the same tag or both hold only text. A restore knows no schema, so it takes a parent for a list, where both stay, if that has three children or two with one tag. Copying the whole parent instead would double its other children.

**Test.** `an_element_with_spared_words_stands_in_for_the_one_that_it_replaced`.
