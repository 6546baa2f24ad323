# A device dialled without a pause when four relays refused it

A model tester killed four relays while an edit was unsaved. In one attempt of six the device then spent a core for 15 s, on up to 38,000 refused connections a second.

**Cause.** The dial for a second opinion heeded only the token bucket, which pays for completed handshakes. A refusal costs no token, so the next turn dialled again.

**Fix.** Such a dial waits for the relay's pause, as all others do. Only a pause that began after the question counts. The own relay can bring about earlier ones by calling the
others busy, and could then keep the device from hearing of a removal. `a_second_opinion_that_every_relay_refuses_is_sought_ever_more_rarely` made 65 dials in 15 s, one for each round trip, and now may make 24.

**The opposite fault** showed when I looked at the other waits. Each had a ceiling, so a path that was slower never worked, and the device dialled for ever.
With 12 s of delay no edit was saved in 12 minutes. Doubling every handshake's wait would have made the end of a long outage slow to notice, since a dial into a black hole
blocks the next one to that relay. So only the oldest connection's wait doubles, and it blocks no dial once the usual time is up. With 25 s of delay edits were then saved,
but no board synced, because a round of witnesses had at most 15 s. No wait is now shorter than two of the session's least round trips. `a_device_gets_through_on_a_path_that_is_slower_than_every_first_wait`
