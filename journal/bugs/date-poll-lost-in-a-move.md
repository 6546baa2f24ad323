# A device with a wrong clock had no date for 47 s

**How it showed.** Seed 160089511 ended with "d3 thinks it is in" a group at c82da240.

**Wrong guess.** That d3 had missed its removal. The removal was under 3 s old when the minute ran out. It had waited behind the admin's adds, and an add needs the agreed date.

**Cause.** The admin polled the relays for the date, by then every 8 s. A change of relay lost the answers, and the new relay was asked only at the next poll.
Every fourth poll itself calls for another relay, and [the nudge](waiting-change-hops-relays.md) did so with the same period, so poll after poll was lost.

**Fix.** A new session is asked at once, and its first poll never counts against it. The script is `a_device_that_leaves_a_relay_for_withholding_dates_asks_the_next_at_once`.
