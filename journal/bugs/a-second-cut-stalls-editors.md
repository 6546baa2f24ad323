# Editors waited longer in each further cut

**Found by** the audit's twenty heals, in which an edit took up to 8.3 s to be seen with one relay in reach.

**How it showed.** Our scripts had each played one cut, and took at most 3.4 s. With twelve cuts in a row the simulator showed 5 to 6 s, and a list of each device's dials gave two causes.

| Cause | Fix |
|---|---|
| The pause between dials grows with the time that a trouble has lasted, and only a prompt pong ended that time. A device that is being served does not ping. So the calm between two cuts counted as trouble, and in the second cut a device dialled once in 2 s. | An edit that is saved promptly ends it too. |
| A device asks its standby anew before moving there, unless it has just pinged it. [The second opinion](liar-keeps-a-sender-on-the-old-key.md) added a ping at about that moment, so devices moved to a standby that was cut off too, on its old word. | Only a recent answer counts. |

In 96 cuts to one or two relays, the longest wait fell from 6.0 to 4.2 s, and those over 4 s from 10 to 2. What is left is [distance](stalls-under-heavy-load.md#one-relay-in-reach). The fixes cost nothing.

**A wrong guess.** We first took the rig's long waits for a regression, but they came from builds on the machine's other processors. An older commit was three times as slow beside them.
With the relays at full speed, the waits that come from timers stood out.

**Tests.** `a_second_cut_is_met_as_quickly_as_the_first` and `nobody_moves_to_a_standby_that_was_cut_off_too`, in `crates/sim/tests/edits/stalls.rs`. Both failed before their fixes.
