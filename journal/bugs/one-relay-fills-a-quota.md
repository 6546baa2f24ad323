# A lying relay could fill any group's quota

The project listed this as part of [one relay filling the others' disks](one-relay-fills-the-others.md).

**How it showed.** A relay sent a group's worth of made-up records, or one real record over and over. The four others then refused that group's edits, and nothing would ever free a made-up attachment.

**Cause.** A relay counted every byte that it stored for a group, whoever had written it.

**Fix.** Of what other relays send, gateways included, only records count that a member has signed, and each once. The record's digest draws a sample, about 1,024 for a quota's worth, and each that passes stands for the bytes between two.
A row remembers it, so a repeat is drawn again and then not counted.

**Options.**

- Checking every signature is 400,000 checks a second at each relay at the peak. The sample is about eight, with the default quota.
- Counting everything, less the junk that a sample finds, would be exact among honest relays. But a liar repeats one real record, which is drawn only by rare chance.
- Counting only what a relay's own devices hand in lets every honest group store five quotas, since a refused device tries another relay.

**Wrong guess.** The first version counted unchecked until a group had used a 64th of its quota. Usage is written only when a topic leaves the cache, so a liar could have filled the quota with small attachments before then.

**The same mistake elsewhere.** A node below its reserve still copied any amount of intents and mail, until its disk was full and it could not vote. Each peer now gets 32 MiB of that. Answers to pulls that were on their way passed the reserve too, and now wait.

**Test.** In `crates/relay/tests/hostile`: `a_relay_cannot_fill_a_groups_quota`, `what_a_member_has_stored_at_another_relay_counts_against_the_quota` and `a_relay_takes_only_a_share_of_anothers_reserve`. On the real programs, a liar's 9 MB closed a group with a quota of 4 MB before the fix, and not after it.

**Cost.** The count is off by about 3% at relays other than the writer's, and takes a row for each 10 MiB that a group has ever stored. A relay that is refilled does not count what former members wrote.
A writer that signs badly on purpose is counted only where it hands records in, and so gets a quota at each relay.
