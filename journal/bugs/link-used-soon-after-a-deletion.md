# A link that was used soon after a deletion showed the deleted content

**Partly fixed.** A review of release 0.6 found it.

**Cause.** A link works with nobody online, so no device is asked to renew when it is used. The timed renewal came 10 to 30 minutes after a deletion.

**Fix.** While a link is open, the deleter renews as soon as its deletion has come back, and all waits between renewals are a sixtieth as long. A presentation no longer doubles the wait, since relays free the one before it.

**Cost.** By its budget, a board that is being edited with a link open uploads up to 3.8 kB a second of snapshots, in place of 64 bytes. That was not measured.

**Skipping the pause.** Every drag is a deletion, so whoever deleted something had usually just caused a renewal, and the next was 10 to 20 s away.
A deleter now skips that pause once it has deleted nothing for 1 s. It may be ahead by 30 minutes' worth of pauses, which is 180 renewals of a small board, and about 7 MB of snapshots of a larger one.
The renewal is stored as due, so a command makes it before it exits, and a board that has been closed is opened for it. The link is now looked for at the deletion, since a board that was closed before its sync never learned of it.
No guest waits for anything. The cost is that burst, at most twice the rate above after it, and up to a second and a snapshot for a command that deletes while a link is open.

On the real programs, a guest who joined just after each of eight commands stored the overwritten text six times before this fix, and never after it. Such a command took 1.1 s in place of 0.1 s.
In the simulator, 80 deletions about 2 s apart on a board of 80 kB led to 79 snapshots in place of 8, and to 160 with two deleters. Under a quota of 400 kB, the slowest save took 0.11 s either way.

| Option | Against it |
|---|---|
| No pause at all | A drag would upload the board without end. |
| A burst with no rest | A drag would spend it on snapshots that are out of date at once. |
| Only edits that add nothing skip the pause | An overwritten secret is a deletion too. |

**What stays.** The second of rest and the renewal itself, the pause once the credit is spent, a deleter that leaves at once, and an editor's renewal that nobody confirms.

The first option below was [built, and taken out again](../holding-a-links-guests.md).

| Option | Against it |
|---|---|
| Edits tell relays that they delete, and relays hold a guest until a snapshot covers those | It fails closed. But a guest then reads nothing until a writer returns, against the promise that links work with nobody online. |
| A deletion is not called saved before its renewal | Each overwritten value is a deletion, so every drag would wait for an upload of the board. Other members have the deletion all the same. |
| Editors present too | One editor could then choose what all later members see of the past. |

**Tests.** `a_link_that_is_used_just_after_a_deletion_leads_to_the_board_as_it_stands`, `so_does_one_whose_deletion_follows_closely_on_a_renewal`,
`a_device_that_ends_with_its_upkeep_leaves_a_links_guest_no_deleted_text` and `a_drag_beside_an_open_link_is_renewed_at_the_usual_pace_and_once_at_its_end`. `so_does_a_link_whose_deleter_has_gone_at_once` is expected to fail.
