# Seeds with a small quota found groups that stayed full

`tests/space_seeds.rs` mixes a quota of 1 MiB, spells with two relays, and writers that make one call and exit. Half of its first 16 seeds ended with work that was never saved. There were six causes.

| Cause | Fix | Test |
|---|---|---|
| The outbox stored only an entry's first two signers. In a second spell with other relays, every start stored all that waited once more. | It stores later signers too. With three relays in reach it always sends again. | `restarts_store_no_copies_in_a_second_spell_with_two_other_relays` |
| A relay promised room for a snapshot while two relays could not store one, and edits used that room up. | It promises only while three can store. | The seeds |
| After a restart a device took another snapshot, though its last notice still waited. | It takes none while a notice is unsaved. | `restarts_take_no_further_snapshot_while_a_notice_waits` |
| Past two quotas a snapshot needs a promise, and only a refused edit asked for one. | A refused snapshot asks too. | `a_group_far_over_its_quota_gets_the_snapshot_that_frees_what_was_removed` |
| A refusal of saved edits, sent again for a third receipt, could be blamed on the notice behind them, which was dropped. This is from reading the code. | A notice is never dropped for a quota. | None of its own |
| An edit that waited for witnesses made each start publish the whole board again, and the copies piled up behind the quota. | Nothing is published again while edits are refused for the quota. | `restarts_publish_nothing_again_while_edits_wait_behind_the_quota` |

The first two left 1 of 32 seeds failing, the next three 3 of 48, and the last none of 64. At rest, relays stored 1.1 to 1.6 times what was live in the 31 seeds that were measured.

**Wrong guess.** Dozens of blobs of one size looked like snapshots. They were the whole board, published again as a large edit.

**Two leads did not show.** A 300 KB upload ends at 16,000 bytes a second, and two relays save small edits of many times the rate limit's burst. Both have tests in `at_the_limits.rs`.

A writer with over two quotas of unsaved edits has [its own file](backlog-past-the-quota.md).

**Cost.** A small row for each entry that gets a further signer and still lacks a third for one copy.
