# A discarded edit is published

**How it showed.** An edit was refused and discarded. Its author got the right to write again, and edited before the board had been read afresh. The discarded edit was still shown, and went out with the new one.

**Cause.** A rebuild [sheds one copy](../reading-afresh.md#that-was-wrong-and-whole-updates-replaced-it) of each refused id, and takes any other for a saved edit's. But the device made such copies itself.

| The second copy | Fix |
|---|---|
| The stored interim board of an earlier rebuild | It leaves out unsaved edits, which the outbox supplies. |
| The whole board, published after relays had lost edits | The same |
| A backlog that was condensed behind a quota, or sent anew after a spell as a viewer | The board takes only what it lacks of the replacement. |
| The copy that comes back after a removal, if the rebuild had ended | It is marked with its ids, as it already was in the middle of a rebuild. |

Release 0.5 stored no ids, so a board that it has marked is empty until it is read, as it was in that release. No test plays that.

**Not chosen.** Counting how many refused edits have each id fails, because the outbox merges them. Cutting ids out of a merged board does not bring back what they had replaced.

**Tests.** `discarding.rs` in the simulator has five scripts, and each published the edit before the fix.
