# Stalls that the audit and the lab saw under heavy load

**Open.** They were found by the [audit](../audit.md) and the [lab](../crowds-and-queues.md) on real processes. We played each as a script in the simulator, with five editors in five regions who type five times a second.
Waits are measured in steps of 0.2 s. The real runs had hundreds to thousands of devices, and a script that passes does not show that they would. None has been repeated.

| Case | In the simulator | Test |
|---|---|---|
| Ten quick kills | Saves resume within 1 s of the last round, in 12 runs. | `after_ten_kills_in_quick_succession` |
| Three relays are paused, killed or lose power, and return | 0.6 to 3.0 s, and at most 1.4 s at the return, in 30 runs | `with_three_relays_killed` and its neighbours |
| A cut to one or two relays heals | At most 1.6 s, in 30 runs | `when_a_cut_to_one_relay_heals` |
| A cut to one relay | 2.2 to 3.4 s | `when_the_one_relay_in_reach_is_on_another_continent`, expected to fail |
| A new, empty node is starved | It catches up with 30 s of typing within 4 s, and editors wait 0.4 s. | `a_starved_relay_with_an_empty_disk_catches_up_under_load` |
| A majority needs starved nodes | [Its own entry](starved-node-saves-slowly.md) | |
| Every relay's network is full | A tenfold overload of 10 s takes 346 s. [Real processes now recover.](full-lines-stay-full.md) | `a_tenfold_overload_clears_as_quickly_for_its_size`, expected to fail |
| The committer is on 64 kbit/s, adding 60 users | Another admin's removal commits within 1.7 s, in 8 runs. | `a_removal_does_not_wait_for_a_committer_on_a_narrow_line` |
| A narrow line beside a liar | All 1,365 such seeds from 7,832,000 to 7,852,000 pass. The slowest rests after 41.5 s. | The seeds |

With all five relays on 0.2% of a processor, editors wait 1.2 to 2.4 s with no fault at all. Faults then break the limit of 3 s: ten quick kills gave 5 s, and three paused relays 6.8 s. One silent relay breaks it too.
Those three scripts are in `starved_majorities.rs`, and are expected to fail. We have not shown that their causes are those of the real runs.
So are two scripts with a like stall to the storm of readers and to the new node.

## The working day

**This was the lab's own doing,** as [its entry](lab-counts-an-absence-as-a-stall.md) explains. What follows is what we thought before, and its guess was wrong.

It has no script that fails. A quiet run with seed 32 stalled for 15.1 s, and its report shows that poor links are not the cause: the two slowest saves, of 13.6 and 15.1 s, were on Wi-Fi and on a wire, and no edit took over 1.5 s to be seen.
All such figures so far lie under 17 s, so we suspect a save that waits for the next routine round of witnesses. A script of six people who edit, drag, switch boards, move and go away showed no save over 2.5 s in about two simulated hours.
It had no light boards, which most of the lab's devices use. The next step is a quiet run with `--history`.

## Spacing batches by the length of turns

A trace of the silent relay shows no step that repeats or waits for a timer. A node on 0.2% of a processor is busy all the time with batches, in turns of 100 to 300 ms, and a failover is six requests that each wait for two or three turns.
It reports no wait, since it reads all that has come in each turn, so nobody spaces batches. The table gives the median of eight runs' longest stall, in seconds.

| Change | No fault | Two of three starved | After an outage | Ten kills | Three paused | One silent |
|---|---|---|---|---|---|---|
| None | 1.6 | 4.3 | 6.8 | 5.3 | 6.1 | 6.3 |
| A: spacing by the reported wait, up to 500 ms | 1.4 | 4.2 | 6.8 | 5.3 | 6.3 | 6.2 |
| B: fewer questions to witnesses while answers queue | 1.5 | 4.2 | 7.6 | 6.5 | 6.4 | 5.3 |
| C: batches twice the longest recent turn apart | 0.6 | 4.3 | 6.7 | 4.0 | 5.4 | 3.7 |
| B and C | 0.6 | 4.3 | 6.7 | 3.7 | 5.5 | 3.6 |
| A, B, four turns apart, and 250 ms for a slow peer that is needed | 0.6 | 3.7 | 5.7 | 3.9 | 4.6 | 2.7 |

None makes any script pass. With C, one slow turn on a healthy node would delay its edits for seconds afterwards, and we could not measure that at the peak. So all are kept as [a patch](stalls-under-heavy-load.patch), with a variable of the environment for each.

## One relay in reach

In the slowest run the furthest editor notices the silence after 1 s, and has dialled the last relay on its list after 1.5 s. The handshake takes two round trips of 340 ms, the subscription one, and the fetch one. Only then does it send its edits.
No step repeats or waits for a timer. Reaching 3 s there takes fewer round trips, as by asking for the first page with the subscription, which we have not tried.

## Full networks

From 70 to 200 s into the run, long after the load, the relays still sent 786 KB of records and 211 KB of witnesses, and the 40 devices hung up 221 times. We take it that new sessions ask for what is still queued for their old ones, and [the bug's own entry](full-lines-stay-full.md) has what we tried.

## A script that failed once

`with_two_good_relays_and_an_empty_one` is deterministic, so it cannot fail by chance, but its margin is thin. Over 40 seeds the wait after the restart is 1.6 to 3.0 s, and four reach the limit.
In the one that we traced, the furthest device reached the empty relay 0.8 s after its start, fetched 43 KB and sent 26 KB again. Nothing hung.

On later code the script's own seed waits 1.7 s. The slowest editor's time goes in round trips of 240 ms: the greeting, a second subscription, the fetch, and sending 16 KB again.
The second subscription is needed because the relay, which has only just started, puts the first off. We changed nothing, and did not repeat the 40 seeds.

## Spacing batches by the reported wait

These are medians of nine runs' longest stall, in seconds, with batches up to 500 ms apart. No row makes a script pass.

| Change | No fault | Two of three starved | After an outage | Three paused | One silent |
|---|---|---|---|---|---|
| None | 3.0 | 5.0 | 8.2 | 7.0 | 6.2 |
| **[The rule that was kept](../owners-recover-by-themselves.md#a-lasting-excess-of-edits)** | 1.8 | 3.4 | 7.4 | 5.4 | 5.2 |
| Every class's grant is damped | 7.0 | 5.4 | 8.6 | 10 | 10 |
| That, and batches eight waits apart | 1.0 | 3.0 | 7.2 | 5.4 | 3.4 |
| No empty receipt while work waits 50 ms | 1.8 | 5.6 | 9.0 | 7.0 | 6.8 |

The last row came from tracing `a_starved_node_signs_no_receipt_that_covers_nothing`. A node is starved only beside two relays with more time, so it stops being so when the script kills those.
All 130 partial receipts of six seeds came from nodes that were not starved by that rule. So the rule holds, and the script's ratio counts receipts that it does not govern. It passed for 16 seeds.
