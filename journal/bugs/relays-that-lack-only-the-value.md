# A change waits while two relays get everything but its value

**Open. Found by** `a_liar_cannot_choose_which_three_promises_its_own_device_acts_on`, which failed once other fixes had shifted its timing.

**How it showed.** The script drops every `Accept` to two relays, until Ann's change has committed. That had not happened after 60 s.

**Cause.** Those two answer `AskAssents`, so they are not silent, and three relays may not vote alone. They cannot assent without the value, and do not ask for it. The script had passed only because a device sooner or later moved to one of the two, and brought the value along. In the failing run Ann went back and forth between the first two relays for the whole minute.

**The script was wrong.** It is meant to have two relays choose a value with the liar, unseen by the others. It now drops those questions too, so that this really happens. Its seeds and assertions are unchanged.

**The stall is real,** for a trunk that loses every value and nothing else. `a_change_commits_although_two_relays_get_everything_but_its_value` shows it, and is expected to fail. Two fixes are untried: a relay that is asked for its assent fetches the value, and a committer tries every relay before one again.
