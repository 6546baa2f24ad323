# Fourteen bytes made `board show` run for ever

**Found by** a model tester of 6dba9c2, who was given merging and boards.

**How it showed.** An editor imported an update that put the text "😀" straight into a `Y.Array`. Every other member's `board show` and `board export` then never ended.

**Cause.** The core took any content under any parent. `yrs` counts an array's items in UTF-16 units and its text in letters, so its reader waited for an item that never came.

**Fix.** The [gate](merge-nested-types-crash.md) knows each block's parent. Text and formats in a type that is no text count as deleted, and an own edit with them is refused.
We meant to forbid all content that Yjs would not write there, such as values in a text or text under a key. Fuzzing found no harm in those, and other Yjs ports may have written them, so they stay.

**What is left.** No update names a root's type. An app that reads a root as an array with `yrs` still hangs if another has used that root as a text with such a letter. The command line reads only maps.
`a_root_with_text_in_it_can_be_read_as_an_array` in `crates/fuzz/tests/update_sequences.rs` shows it, and is expected to fail.

We looked for a way round it, and found none short of a new interface. The loop is in `BlockIter::slice` of `yrs` 0.28.2, the newest release, and the app calls that directly.

| Option | Why not |
|---|---|
| Withhold text from a root that the app has taken for an array | The board is loaded before the app asks, and `get_array` leaves no trace. |
| Count offsets in UTF-16 | It changes every index that apps pass, and an emoji is still two units and one letter. |
| Give documents the letters in pieces that `yrs` can read | One emoji is enough, and its halves are no letters. |
| Withhold text from a root that also holds values | A root with only text still hangs, and documents would differ by what came first. |
| Ship a copy of `yrs` in the SDK | Apps that also depend on `yrs` would have two sets of types. |
| Patch `yrs` | A patch applies only in this workspace, and not to apps that use the SDK. |
| Hand closures a transaction of the SDK's own, whose `get_array` looks for text first | Apps that name `yrs`'s types would no longer compile. It could only hide the array's true items or fail, and an `ArrayRef` from elsewhere would get round it. |

We looked once more just before the release, and built none of these. No newer `yrs` had appeared. By its source the loop compares a count of letters with a length in bytes, so any letter outside ASCII should do if another item follows it.

We then wrote [the patch for `yrs`](merge-k22-text-in-array-hangs.patch). With it a program reads such a root as a list of letters, by `iter` and by `to_json`. Ending the loop is not enough, since `to_json` then panics at the count.
An app can apply it through `[patch.crates-io]`. The SDK cannot do that for it, so the bug stays open until `yrs` has such a change. A last look before the release still found 0.28.2. The loop calls nothing of ours, so no guard can end it.

**Test.** `text_in_an_array_is_refused_and_where_it_is_saved_not_shown` in `crates/sim/tests/edits/odd_updates.rs`.
