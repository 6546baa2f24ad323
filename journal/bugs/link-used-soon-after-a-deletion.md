# A link that was used soon after a deletion showed the deleted content

A review of release 0.6 found it.

**Cause.** A link works with nobody online, so no device is asked to renew when it is used. The timed renewal came 10 to 30 minutes after a deletion.

**First fix.** While a link is open, the deleter renews as soon as its deletion has come back, and all waits between renewals are a sixtieth as long. By its budget, such a board uploads up to 3.8 kB a second of snapshots, in place of 64 bytes.
That left the pause between two renewals, a deleter that leaves at once, and an editor's renewal that nobody confirms.

**Second fix.** Deletions are announced, and relays [hold a guest](../holding-a-links-guests.md) until a snapshot covers them. The quick renewals stay, since they spare most guests that wait.

**Tests.** Those in `snapshots::links`. The first replaces `so_does_a_link_whose_deleter_has_gone_at_once`, which wanted the guest to read the board with no writer left online.
`a_guest_gets_no_value_that_has_just_lost_to_a_simultaneous_one` is expected to fail.
