# Separate generators in the simulator

## The problem

About 1,450 of the simulator's 1,558 tests play one seed. One generator fed every delay, mishap, key and id, so one more packet changed all later draws, and with them the users' keys, the groups' shards and the order of ballots. The data path was about to be rebuilt, and a failing script could not have been told from bad luck.

## The design

Every draw has a name, such as ("delay", from, to), and is derived from the seed and that name (`crates/sim/src/dice.rs`). Three ways to derive it were weighed. Only the last was built, so the first two have no numbers.

| Way | An extra packet | A packet that comes 1 µs later |
|---|---|---|
| A stream for each name | Shifts all later delays on its link | Changes nothing |
| A hash of the name and the time | Changes nothing | Gets a new delay, as does all that follows from it |
| A stream for each name that begins anew every 32 ms | Shifts its link's delays for at most 32 ms | Changes nothing, unless it crosses into the next spell |

Keys, ids and the effects of faults use a plain stream for each name, because they should not depend on time at all. A turn's lateness is fixed for a machine and a spell, since a turn is planned again after every input. Seeded runs give each step's faults, work and gap a fresh generator.

A device has one generator for both timers and ids. The simulator reseeds it before it creates a group or a link code. Within the cores, an extra draw still shifts that core's later ones.

`one_more_packet_changes_no_id_and_no_later_time` adds a packet between two nodes. In 20 seeds of 20, the group's id, the edit's id and the microsecond at which it is saved stay the same. That packet causes no further traffic, so it is the easy case.

## What the re-roll flipped

The guess was dozens of tests. It was two, and the same two with both ways of founding.

- `grafts::nor_can_it_to_a_device_that_believed_it_before_its_upgrade` is an expected failure. The same bug shows, but the simulator's own check now reports it before the script's assertion, in 6 seeds of 6. The test expects that check's words.
- `seats::a_seat_that_had_one_vote_before_a_revocation_is_taken_away_however_late_it_is_given` passed in 2 seeds of 4. If the proposer's four promises leave out the one relay that has voted, the value is rightly lost and no seat is given. The script now pauses another relay, and passes in 3 of 3, which include both that failed.

## Tamperers that never fired

A log of 392 places that tamper showed which never changed a packet. About 35 only look, and now call `watch`, which asserts nothing. About 25 bar a way that the product need not take, or are switched off in one case of a loop, and say so with `allow_idle_tamper`. 59 meters count what should not happen, and are `meter_or_none`. Every other tamperer and meter must now fire.

Two scripts had been passing without their fault. Both pass with it.

- `liars::a_relay_that_never_answers_pulls_does_not_keep_a_board_from_one_that_returns` dropped the answers of a relay that was never asked, in all five of its seeds. The liar is now the nearest relay.
- `one_relay::four_relays_sync_a_board_whose_large_edit_the_fifth_took_while_it_was_alone` dropped blobs, but large edits had come to travel as fragments. It now sends the edit as a blob.

A tamperer that matches several kinds of message counts as fired once it has met any of them.

## Pass rates

**The planned 20 seeds were not played.** A whole run costs 4,300 core-seconds, of which the 28 slowest tests take half, and the sweep got under one core of a busy machine. These are the runs that were made, with the product of 0.7.0 and the scripts as they were before the mends above. `scripts/pass-rates 20` gives the rest, at the commit that added this simulator's generators.

| Scripts | Number | Runs with other seeds | Failed |
|---|---|---|---|
| With a time limit of their own, found by a text search, and under 3 core-seconds | 212 of 247 | 543, two or three each | 3 |
| Others under 2 core-seconds | 443 | 443 | 1, besides the expected failure above |

| Script | Passed | Fails at offset | Why |
|---|---|---|---|
| `dates::a_commit_takes_the_date_of_the_nodes_that_vote_on_it` | 1 of 3 | 1, 7 | It looks like the product's fault. After a change in a group whose voters are a day behind, the device goes on asking that group's shard for the date, and its change in another group is denied for over 10 s. |
| `late_receipts::a_typists_edits_merge_while_receipts_are_late_and_go_singly_again_afterwards` | 1 of 2 | 6 | 22 records for 20 edits. Not traced. |
| `narrow_links::no_standby_is_dialled_between_asking_for_a_download_and_its_first_bytes` | 0 of 1 | 1 | Its first run sees no standby dialled within a minute. Not traced. |
