# A change waits while two relays get everything but its value

**Open. Found by** `a_liar_cannot_choose_which_three_promises_its_own_device_acts_on`, which failed once other fixes had shifted its timing.

**How it showed.** The script drops every `Accept` to two relays, until Ann's change has committed. That had not happened after 60 s.

**Cause.** Those two answer `AskAssents`, so they are not silent, and three relays may not vote alone. They cannot assent without the value, and do not ask for it. The script had passed only because a device sooner or later moved to one of the two, and brought the value along. In the failing run Ann went back and forth between the first two relays for the whole minute.

**The script was wrong.** It is meant to have two relays choose a value with the liar, unseen by the others. It now drops those questions too, so that this really happens. Its seeds and assertions are unchanged.

**The stall is real,** for a trunk that loses every value and nothing else. `a_change_commits_although_two_relays_get_everything_but_its_value` shows it.

**A fix that was undone,** since it [could seat a revoked device](blind-assent-seats-a-revoked-device.md). In [the patch](relays-that-lack-only-the-value.patch), a relay sends the value a third time, 4 s after the first, and follows it with `SharedInVain`. One that gets this from three relays, holds three assents and still lacks the value assents without it. It already did so when it had the value and no answer from its directory.

| Other option | Why not |
|---|---|
| Fetch the value. | The answer is lost like the others. |
| The committer tries every relay. | It may not reach those two. |
| Assent as soon as three others have, or some seconds later. | A liar can show a value only to two relays that missed a revocation, and displace it there before they pass it on. |
| Stop answering, and so count as silent. | Lost values alone would then be enough for a liar's fork. |

With the patch such a change took about 5 s. A safe fix has to bring the relay the value's premises, bound to its hash.
A header could hold the digest of those premises, which every voter with the value would check, and a relay could then assent to the header alone. That was weighed and not built.
It would change what is signed and voted on, and help only groups under version 5, for a trunk that loses every value and no other message while the committer is also cut off from both relays.
