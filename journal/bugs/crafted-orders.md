# Open: crafted updates leave items in different orders

**Found by** the developers, while they [fuzzed sequences of updates](merge-nested-types-crash.md). It takes a writer with changed code.

**How it shows.** Six letters are enough. Members store the same bytes, and their documents show the letters in different orders.

**Cause.** Yjs converges only if an item's two neighbours were next to each other for its author. A crafted item can name any two, and where it lands then depends on what has arrived before it.

**What we considered.** Nothing was built.

| Option | Where it stops |
|---|---|
| Withhold such an item | Telling one takes the order of the whole sequence, which the core does not keep. It would have to repeat Yjs's algorithm for every edit. |
| Ignore every right neighbour | Honest text would come out in another order than its author sees. |
| Fill documents afresh, as after [rivals](signing-twice.md) | That needs the same test to know when, and Yjs and `yrs` may still merge one update in different orders. |

**Test.** `crafted_neighbours_leave_letters_in_one_order` in `crates/fuzz/tests/update_sequences.rs`, which is expected to fail.
