# Deleting a group with many attachments froze all five relays

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** With 15,000 attachments, no relay answered for over 100 s.

**Cause.** The relay asked for the group's first topic, removed it and asked again, all in one turn. Each question sorted all that had been removed so far.

**Fix.** It erases 64 topics with the epoch and 1,024 at each tick, from where it left off. A row lets a restart go on. A flush had a quadratic step of its own for one group's topics, and now sorts them. In the case, another user's edit is saved after 0.1 s.

**Test.** `a_group_with_many_attachments_is_erased_in_steps_even_across_a_restart` in `crates/relay/tests/hostile`.

**Cost.** The space of 15,000 attachments comes back over 3 s.
