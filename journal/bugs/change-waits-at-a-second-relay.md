# A change waited 40 s at the second relay that sat on it

**Found by** a [sweep of fresh seeds](../sweeping-fresh-seeds.md), as seed 5720967 at fbbb5a8.

**How it showed.** A device with a change waiting left its relay at the fifth nudge, met a lying one, and stayed there until the tenth.

**Cause.** The number of attempts at each relay doubled, and so did the gap between attempts. The second relay so got five times the first one's time.

**Fix.** `Retry::calls_for_another_relay` gives the later relays 2, 4 and 8 attempts, which doubles the time. Lookups, foundings and confirmations share the rule. The [earlier patch](../second-relay-nudge.patch) added a second threshold for nudges alone.

**Cost.** A device on a line so slow that no relay answers in time moves once more in its first minute.

**Test.** `a_change_gets_past_two_relays_in_a_row_that_sit_on_it`, in `crates/sim/tests/membership/faulty.rs`.
