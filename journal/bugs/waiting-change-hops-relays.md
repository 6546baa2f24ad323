# A change that waited on its own device made that hop between relays

**How it showed.** Seeds 160019615, 160067671, 160073927 and 160085023 ended with "still has changes waiting" at c82da240. The device changed its relay about every 10 s.

**Cause.** There were two. In each seed a user with a line of 64 kbit/s attached 900 kB and then left or removed itself. That waits for the upload, as it should.

- The *nudge* asks for epochs while an intent is out, and leaves a relay that brings none. It lived on while any wish was left, even one that had no intent yet. So the device blamed relay after relay, and each move cost the chunk on its way.
- The upload needs 112 s at the least, and the check allowed 60 s.

**Wrong guess.** The repeated questions about the group's intents looked like an intent that was stuck in the outbox. They were the upload's second opinions.

**Fix.** The nudge ends with the last intent. `settle` counts an attachment as it does a large edit, with the usual allowance for headers, but only if its author has asked to give up writing. The script is `a_leave_that_waits_for_an_upload_is_not_blamed_on_the_relay`.
