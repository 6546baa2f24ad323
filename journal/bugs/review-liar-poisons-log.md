# A lying relay left the other four unable to start

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** The liar confirmed a snapshot of its own board that covered a log up to the last position, and then answered two pulls with records after it. Four relays panicked, and did so again at every start.

**Cause.** There were two. Cuts had a limit on positions and snapshots had none, so an append could change a log's hash and not its position. And the store checked that appends continue each other only when a tail was read or flushed, which is after the write is durable.

**Fix.** `Head::is_possible` is the one rule for both kinds of base, and for both ends of every run from a peer. It applies to a run's end because a limit on beginnings alone
would let a log grow past it at one honest relay, whose messages the others would then refuse. The tail now follows where each log ends, and an append that does not fit
stops the node before the write-ahead log has it. Replay leaves such an append out by the same function, so a store that 0.4.0 poisoned starts again.

**Options.** Sorting each change into the tail's index as it is written would have needed no second map, but the index is lazy because most appends are never read. The check does not read the table, so a tail's first append to a log is checked only by the owner, against its cache. Such an append cannot make a tail unreadable.

**Test.** In `crates/relay/tests/hostile`, `a_log_that_begins_at_the_last_position_is_ignored`. In `crates/storage/src/engine/tail/tests.rs`, `an_append_that_does_not_continue_its_log_is_in_no_commit` and `a_log_that_holds_such_appends_replays_without_them`.

**Cost.** One lookup in a hash map for each append, and about 110 bytes for each topic in a tail. The time was not measured.
