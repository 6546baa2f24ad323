# A leave after an offline `board set` never ended

**Found by** a model tester of the fixes after 0.6.0, on the real programs.

**How it showed.** Bob set a key and left, both offline. He stayed a member, and every `sync` timed out, in 4 of 4 runs. Making himself a viewer hung too.

**Cause.** Three waits formed a circle. The leave waited for the ledger, which counts postponed edits. Those waited for `Board::sync`, and that waits for the device's changes, including the leave.

**Fix.** We undid [the retry of an offline `set`](offline-set-loses-to-an-older-value.md), which no release had.
The circle could still form without it: with two relays in reach, an `unset` stays postponed while a leave is accepted. So while a change to the group waits, the command line now makes postponed edits as soon as their board is synced. Letting the leave go first would have had them refused.

**Test.** `a_leave_follows_an_offline_edit` and `a_postponed_edit_does_not_hang_a_later_change`, which also covers `group add` and `invite create`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`.

**Cost.** The bug that the retry mended is open again.
