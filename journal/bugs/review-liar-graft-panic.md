# Two answers to pulls panicked four relays

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** A page whose story began at position 0 with a hash that was not zero met the assertion that a run continues its log.

**Cause.** The owner took any head but the start for a graft and trimmed to it, while the store ignores a base at position 0. The two then disagreed about the log's head.

**Fix.** No log can have such a head, so `Head::is_possible` refuses it, with [the last position](review-liar-poisons-log.md). `owner/vetting.rs` has the checks on what peers send.

**The same mistake elsewhere.** Reading every path from a peer's message found more values that were trusted.

- A record could be almost as large as a frame, and then fit no page. Peers' records now have a limit.
- A list of logs could name 190,000, and lists are compared pair by pair. Two witnesses took 70 s. A list is now cut to 64 more than twice the logs that are held.
- An answer could repeat a topic's page without end, and hold millions of empty records. It now has one page for a topic, and 16,384 records.
- A cut could make a relay read a whole log of intents again and again. The relay remembers how far it has searched.

**Wrong guess.** A fixed limit on a list would have stopped the repair of a board that really has more logs. The relative one was wrong at first too: what was left of a claim could all arrive from another peer, and the claim was then dropped as met. A shortened claim now keeps a head that only the peer's answer settles.

**Test.** In `crates/relay/tests/hostile`: `a_story_with_a_hash_before_its_first_record_is_ignored`, `claims_of_countless_logs_cost_little` and `a_record_that_fits_no_page_is_not_stored`.

**Cost.** A topic with over 64 logs that a relay lacks takes a few more pulls.
