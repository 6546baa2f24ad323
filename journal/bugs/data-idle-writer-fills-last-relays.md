# An idle writer filled the last two relays

A model tester of 6dba9c2 found it, while testing data and storage. With three relays full, a writer sent 4,500 saved edits again about every 20 s, and each was appended.

**Cause.** Resends for a third receipt were held back only while fewer than three relays were reachable, and full ones are reachable.

**Fix.** They are held back while fewer than three can store.

**Test.** `space::an_idle_writer_sends_nothing_while_three_relays_are_full`. Without the fix it counted 9 submissions in two minutes.

**Cost.** A lying relay can delay the third receipt by calling its peers full, as it already could by calling them unreachable.
