# A fault costs work in proportion to a user's groups

**Fixed.** A model's review of the code predicted the first two rows, and no test had many nodes or a user in many groups. The scripts in `crates/sim/tests/edits/at_scale.rs` now show them, and found the third.

| Case | In the simulator | Test |
|---|---|---|
| One of a relay's 32 owners pauses and returns, beside a user in 12 groups. | The session restarts twice, and makes 24 subscriptions to other owners' shards. | `pausing_one_of_32_owners_disturbs_no_other_shard` |
| The relay of a user in 2,000 groups is killed. | 2,042 requests in 4 s, against 35 for a user in two. Going home costs as many again. | `a_user_in_2000_groups_fails_over_with_as_little_work_as_one_in_two` |
| One device creates 2,000 groups at once. | 640 exist after 10 s, and all after 80 to 90 s. A hundred at a time, they take under 6 s. | `a_thousand_groups_are_made_at_once_about_as_quickly_as_in_hundreds` |

The simulator's processors and lines are free by default, so the 2,000 subscriptions delay no edit there: the first was saved after 0.43 s, and after 0.52 s in two groups. That is why the tests count requests.
The groups come out in multiples of 128, which is the most jobs that an acceptor runs at once. The relay turned the rest away, and the device ignored that answer and waited for a timer of up to 8 s.
That row is fixed, and its test passes. The device starts 256 at a time, and asks again within a second of being turned away, which costs a busy relay more requests.

## What the worlds cost

We expected to need shortcuts, such as groups that are written straight to the stores, and needed none. On a loaded machine, a script with 160 nodes takes 3 s, and one with 2,000 real groups 15 s, of which 13 are for creating them.
`World::settle` first seemed to find a board that never synced. It opens one closed board every 250 ms, so a minute is too short for 2,000. The script opens them itself, and they sync within a second.
