# A lying relay could spend any user's allowances

A model tester of 6dba9c2 suspected it from reading the relay, and a new test then showed it on the relay cores. It was not run on the real programs.

**How it showed.** Requests in a user's name from another relay's gateway used up that user's bytes and groups. And 200,000 records in the liar's own log closed the user's directory for good.

**Cause.** An owner takes a gateway's word for who is asking. The directory's limit counted the records of all logs.

**Fix.** What comes through another relay has accounts of its own, so a liar spends only what it could deny anyway. The directory's limit counts what this node took, in the same accounts.

**Options.** Passing on the device's greeting would prove only that it had once connected to the liar, and does nothing about the liar's own log.

**Test.** In `crates/relay/tests/hostile`: `a_gateway_cannot_spend_what_a_user_has_at_other_relays` and `a_relay_cannot_fill_a_users_directory_for_good`.

**Cost.** A user whose requests pass through other relays' gateways gets an allowance for each. A directory's count starts again at the upgrade.
