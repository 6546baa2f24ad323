# A refused `board set` vanished from every export

**Found by** a model tester of 0.8.0. An offline `set` was refused, and another member set the key once more. In about half of the keys no command then gave the refused value.

**Cause.** An export merges refused edits with the board. The later value is concurrent with the refused one, and Yjs drops the loser. That could happen to any refused `set`, and not only to a postponed one.

**Fix.** The command line's exports find the key of each value in the refused edits, and set it on top if it does not show.

**Cost.** Importing such an export replaces the later value, every time and not half the time.

**Test.** `both_exports_show_a_refused_value_whatever_is_set_later`.
