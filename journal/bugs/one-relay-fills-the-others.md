# One relay can fill the other four's disks

The project has listed this since its first release. It is still open.

**How it shows.** A relay sends batches for any topic, even of a group that does not exist, and the others store them all. `one_relay_stores_only_so_much_at_another` in `crates/relay/tests/hostile` is expected to fail.

**Cause.** Quotas are checked where a device hands a record in. A relay cannot tell a peer's inventions from a popular peer's users.

**What was weighed.** None of these was built.

- An allowance for each sender. Honest relays pass a liar's records on, so it could use up their allowances at each other, and saving would stop.
- An allowance for each log's origin. Nothing signs a log's name, so the liar would use another's.
- Groups' quotas on copies too. Inboxes and directories have none, and the liar can make groups as any user can.

**What would do it.** Origins would sign their logs' heads, and pulls would carry those signatures. Each relay could then charge every byte to its origin, and turn away the largest when its disk runs short. That changes the wire and the store.

**What is bounded now.** Most of what a peer can make a relay hold in memory, and the work for each byte. A relay at its reserve still takes peers' intents and mail.
