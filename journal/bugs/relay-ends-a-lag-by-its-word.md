# A lying relay could make a reader that was behind call itself synced

**Found by** seed 731012943 at a308da35. It was never released.

**How it showed.** A reader had known for 2.5 s that it lacked records. Its relay then stopped naming them, and the reader told its app `Synced` without a saved edit.

**Cause.** The [lag](../a-status-that-is-true-now.md) ended as soon as the device knew of nothing unread, and its own relay's newest heads replace all that it had said before.

**Fix.** Only witnesses make a board synced. The end of a lag begins a sync, which also replaces [the special case for records that await a verdict](lag-ends-before-a-verdict.md).

Our first fix began that sync as an app's call does. On a full line it then ended, and said `Synced`, while the reader was hundreds of records behind again, which `so_is_one_whose_line_was_full_long_before_its_first_key` showed. So the lag now stands until witnesses have answered and nothing is unread.

**Wrong guess.** We first blamed records that waited for a withheld epoch, and wrote two scripts for that, which passed. The trace prints a message before the liar alters it, so the reader seemed to have records that it never got.

**Test.** `a_reader_that_was_behind_is_not_synced_by_its_relay_taking_back_what_it_said` in `crates/sim/tests/edits/status.rs`.

**Cost.** One round of five witnesses after each such lag. With only two relays in reach the board is then caught up, but not synced.
