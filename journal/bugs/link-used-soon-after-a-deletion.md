# A link that was used soon after a deletion showed the deleted content

**Partly fixed.** A review of release 0.6 found it.

**Cause.** A link works with nobody online, so no device is asked to renew when it is used. The timed renewal came 10 to 30 minutes after a deletion.

**Fix.** While a link is open, the deleter renews as soon as its deletion has come back, and all waits between renewals are a sixtieth as long. A presentation no longer doubles the wait, since relays free the one before it.

**Cost.** By its budget, a board that is being edited with a link open uploads up to 3.8 kB a second of snapshots, in place of 64 bytes. That was not measured.

**What stays.** The pause between two renewals, a deleter that leaves at once, and an editor's renewal that nobody confirms.

The first option below was [built, and taken out again](../holding-a-links-guests.md).

| Option | Against it |
|---|---|
| Edits tell relays that they delete, and relays hold a guest until a snapshot covers those | It fails closed. But a guest then reads nothing until a writer returns, against the promise that links work with nobody online. |
| A deletion is not called saved before its renewal | Each overwritten value is a deletion, so every drag would wait for an upload of the board. Other members have the deletion all the same. |
| Editors present too | One editor could then choose what all later members see of the past. |

**Tests.** `a_link_that_is_used_just_after_a_deletion_leads_to_the_board_as_it_stands`. `so_does_a_link_whose_deleter_has_gone_at_once` is expected to fail.
