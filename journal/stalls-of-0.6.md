# The stalls that were known at 0.6.0

The manual of 0.6.0 had a page of known issues. The [README](../docs/known-issues.md) now lists what is open, in a line each. This entry keeps that page's figures and reasons for which a line has no room.
They are as they stood at 230106d0, and are not kept up to date. Figures are from the simulator, unless they say otherwise. [A later section](#relays-and-load-played-again-for-070) has newer ones.

## Stalls

- **`scripts/drill` has not met its limit of 1 s on stalls.** [Its last run](drill-and-mixed-releases-on-0.6.md), on a quiet machine, broke no promise and had a stall of 1.25 s, which is not traced. On an overloaded one, a device that is far behind can take two minutes to catch up. No test shows either.
- **A newcomer can download many times a board's compressed size,** such as 1.6 MB for 117 KB after 22 large edits, when no snapshot has been made yet. This has no test.
- **A transfer can crawl at 10 to 15 KB a second on a path that holds all it gets for 100 ms or more before it takes the next.** Such a path looks like a narrow line. `a_path_with_long_slots_is_not_taken_for_a_narrow_one`
- **An add to a space can wait 10 s,** if the adder stores many boards that it has not read since they changed. This has no test.
- **A tab that is frozen without the browser's warning, in the middle of a write, keeps other tabs from saving until it thaws or closes.** Their edits stay `saving`. `takes over from a frozen one under load` meets that in one run of five or more, and is then expected to fail.
- **A removal takes about 2 s if a node has just been stopped,** and single commands in that group wait for it. Connected editors stall for under half a second. `a_removal_does_not_wait_for_an_owner_that_has_just_stopped`
- **Single editors stall for [up to 4.9 s](the-manuals-figures-of-0.6.md#one-nodes-share-of-the-peak) when a relay goes silent.** In [one run](the-manuals-figures-of-0.6.md#faults-in-a-working-day) on four nodes a relay, they stalled for 7.1 s when a route was cut one way, for 3.5 s when no other relay heard one, and for 2.7 s with two silent relays. These figures are from real processes. The stalls are not traced, and have no test.
- **A move can send a user in many groups to another relay for a while,** since each of its groups that moves restarts its session twice. What a move adds to the slowest edits is [not measured](moves-without-a-restart.md#measured). This has no test.
- **A slow disk at an editor's relay can delay edits by over a second,** when two people answer each other's edits at once. [The simulator shows it](spreading-a-failover.md#a-slow-disk-is-still-open). This has no test.
- **Single changes take [up to 38 s](figures-of-0.6.md) in a working day,** and up to 31 s in 0.5.0. In one run of three the slowest 1% took 12 s. After a relay fails at the peak's load the slowest takes 2.1 to 6.9 s, against 2.1 to 3.1. An add on a board with new deletions [waits for a snapshot](what-an-add-waits-for.md). These figures are from real processes. They, and single changes of 20 to 79 s on separate machines, are not traced, and have no test.
- **The slowest of 300 changes at once takes [5.1 to 5.3 s](the-manuals-figures-of-0.6.md#other-workloads),** against 2.7 to 3.1 in 0.5.0, and 11 s if their committer goes silent. One change in a space of 200 people took 43 s. These are from real processes, are not traced, and have no test.
- **A storm of 50,000 returning devices adds [95 ms](the-manuals-figures-of-0.6.md#other-workloads) to the slowest 1% of live edits.** In one run on real processes an editor stalled for 1.5 s, and relays warned of silent peers while all five ran. This has no test.
- **Edits are slower than in 0.5.0 in the 10 s after a relay returns.** On real processes the slowest 1% wait [131 to 208 ms](the-manuals-figures-of-0.6.md#one-nodes-share-of-the-peak) above the links' delays, against 107 to 109 on a quiet host. This is not traced, and has no test.
- **A very large overload of all five relays' networks clears slowly.** On real processes with lines of 2.5 Mbit/s, 10 s at 15 times the calm load leaves edits unsaved for up to 14 to 18 s, on a [busy machine](send-once.md). With 1.5 Mbit/s that was 62 to 91 s, and one run of four was not over after 100 s.
  If only the devices' lines are full, and not the trunks', 10 s at ten times their rate takes over 250 s in about half of the simulator's runs. `a_tenfold_overload_clears_as_quickly_for_its_size`
- **Heavy random loss between relays can pass for a full line,** once 128 KB of edits wait for it. The link then sends too little. Editors stalled for 7 to 40 s in runs of a build that took such loss for a full line with no backlog.
  `a_lossy_route_that_has_grown_longer_is_not_narrow_behind_a_backlog`
- **The time that a snapshot takes to compute grows with the square of a board's logs,** of which each crash of a node adds one. This has no test.
- **A call for an attachment that nobody has made waits until the app gives up.** To tell it from one that is still on its author's device takes signed ids, which is a new feature.
  `an_id_that_nobody_has_made_is_no_attachment`
- **A reader on a slow line sees other writers' edits only after a large edit that came before them.** At 64 kbit/s that is 13 s behind 100 kB and 137 s behind 1 MB, as compressed, where release 0.5 took under a second.
  `a_slow_reader_sees_anothers_keystroke_while_it_gets_a_paste`
- **Under a quota of a few megabytes, a paste that does not fit keeps out every member's edits,** until its author deletes it or loses the right to write. If the writers only run `sync`, the space comes back about 30 s after that. The [journal](bugs/paste-fills-a-small-quota.md) has a partial fix.
  `so_does_one_under_a_small_quota`
- **A device that stops in the middle of a large edit can fetch it again from its start,** if the same log has an earlier record that is no edit and that the device has read only since its last sync. This has no test.
- **A board cannot sync while one relay is down, if only that one has the blob of a large edit** that release 0.5 sent it while it was alone. That ends when the relay or the edit's author returns. This has no test.
- **A lying relay can multiply what readers download,** since each of its stories is read from its start. With a large edit in them, catching up at 64 kbit/s took over 90 s. `a_reader_gets_what_two_stories_share_once`
- **A viewer that starts from a snapshot can wait for a writer before it is synced,** if exactly two relays vouch for a removed writer's edit and one of them did so late. `such_a_viewer_is_synced_with_nobody_else_online`
- **Editors stall for 7 s when their node goes silent while two other relays' nodes have slow trunks,** on real processes. `a_relay_with_two_clear_trunks_is_not_congested`
- **Editors stall for 3.6 to 6.8 s when two relays fail and two of the rest are starved.** `editors_carry_on_when_two_of_the_three_relays_that_are_left_are_starved`
- **Editors stall for 3 to 8 s in one run of three when a healthy relay restarts, or loses its disk, beside three starved ones.** `editors_carry_on_through_such_restarts_in_every_run`
- **Editors stall for 6 to 8 s after an outage if all five relays are starved.** `editors_carry_on_as_soon_as_five_starved_relays_return`
- **Editors stall for 3 to 3.2 s in about one run of three when two relays and an empty one return after all were gone.** `with_two_good_relays_and_an_empty_one` plays that with 24 seeds now, and [the stall is fixed](bugs/editors-wait-at-an-empty-relay.md).
- **A starved node can take over 2 s to save an edit** when it suddenly becomes the only other relay. `a_starved_node_saves_edits_promptly_once_it_is_the_only_other_relay`
- **A change takes 8 to 32 s if all five relays' disks need 3 s for each write,** since committers lose their turns. `a_committer_keeps_its_turn_while_all_five_disks_are_slow`
- **Several running copies of one device that each rotate its keys again and again spend their user's allowance of changes.** Five copies with three rotations each, one after another, were not synced after two minutes on real processes.
  `five_running_copies_that_await_each_rotation_come_to_rest_within_a_minute`
- **Editors can stall for 4.6 s when a board's node is paused at three or four relays that each have several nodes.** This has no test.

## Under heavy load

The stalls below were measured on real processes under heavy load, on 0.4.0 or while it was developed, in the [audit](../audit/README.md#the-latest-result) and the [lab](../docs/performance.md). The audit has the few that were measured again,
and the tests put starved processors in the place of that load. The [journal](bugs/stalls-under-heavy-load.md) says which scripts come closest. Editors should carry on within 3 s when one relay fails.

| Case | The wait | A test with a like stall |
|---|---|---|
| A tenth of the peak runs, with a killed relay and a storm of readers. | One device never finished catching up. [On 0.6](a-tenth-of-the-peak-on-0.6.md) a few did not, and editors stalled for up to 6.6 s after the fault. | `editors_carry_on_when_a_relay_is_killed_in_a_storm_of_readers` |
| All five relays share half a core after an outage. | Editors waited 90 s at 2,000 edits a second. | `editors_carry_on_as_soon_as_five_starved_relays_return` |
| A new, empty node is starved of processor time. | It took 64 s to catch up. Edits to its shards can wait as long. | `editors_carry_on_when_a_new_starved_node_becomes_the_only_other_relay` |
| Faults follow each other quickly. | Ten kills stalled a writer for 14 to 17 s, and three paused relays for 13.8 s. Some editors wait 5 to 10 s after several relays return. | `editors_carry_on_after_ten_quick_kills_of_starved_relays`, `editors_carry_on_while_three_of_five_starved_relays_are_paused_and_when_they_return` |
| Four relays' disks are full, or four relays are killed, for 12 s. | On 0.5.0, with starved relays, an edit took up to 41 s to be seen, and a writer stalled for 50 s. | None |
| One relay fails at the peak's load. | Editors stall for 1.8 to 4.1 s if it is killed, and for 7 to 8 s if it goes silent. | `editors_carry_on_when_one_of_five_starved_relays_goes_silent` |
| Devices are cut off with one relay, or such a cut heals. | Edits waited 3.5 to 6.4 s to be seen. On 0.5.0, with starved relays, they waited up to 13.6 s, and 19.9 s in a partition. | None, since `when_the_one_relay_in_reach_is_on_another_continent` passes in the simulator. |

## Other figures and reasons

- **A member that copies the public key of an unused key package** makes that device wait for a member to seat it. The group may make no checkpoint until the device has rotated its keys.
  `a_member_who_takes_the_key_of_a_published_package_keeps_no_device_waiting`
- **An invite link's holder with changed code can add made-up users, and delay others who join by it.** The last 500 seats stay free for admins. A limit on the link's uses bounds the users, and not the delay. `a_links_holder_with_changed_code_delays_no_other_join`
- **An editor with changed code can delete any version,** as it can any attachment. Only its own device checks that it is an admin, since rosters keep no past admins by which members could judge the edit. `an_editor_with_changed_code_cannot_delete_a_version`
- **A streamed attachment is whole in memory in two cases:** while it is uploaded with only two relays in reach, and when it is uploaded again because relays have lost it. This has no test.
- **A group that has worked off backlogs of several quotas can keep up to ten times what is live,** where three is the aim. That showed in 2 of 500 simulated runs, and has no test, since neither repeats on later commits.
- **An attachment whose removal a snapshot of release 0.4 hid may stay at relays.** A writer that knows of the removal should repeat it at its next snapshot. That has no test.

## Relays and load, played again for 0.7.0

We played each stall of relays, disks, changes and load that had no test, in the simulator at f1f7d572. The editors are five, in five regions, and type five times a second. A *share* is the part of a processor that each node gets.
None of these was mended. The expected failures play several seeds where one could pass by luck.

| What we played | The longest wait | Without the cause | Expected to fail |
|---|---|---|---|
| 150 edits a second for 15 s, on a share of 0.004 | 9.1 s, or 3.4 s with separate gateways | 0.6 s at 5 a second, and 1.5 s at 60 | `edits_are_saved_promptly_while_far_more_come_than_nodes_can_carry` |
| Four disks are full for 12 s, on 0.002 | 5.4 to 8.6 s once they have room | 0.8 to 1.4 s on a whole processor | `editors_carry_on_as_soon_as_four_starved_relays_have_room_again` |
| A relay's two owners swap all their shards, on 0.004 | 1.2 to 2.4 s | 0.6 s with no move, and 0.4 s on a whole processor | `a_move_of_shards_delays_no_edit_at_busy_relays` |
| 60 readers return at once, on 0.004 | 2 to 3 s | 0.4 s with no storm, and 0.2 s on a whole processor | `a_storm_of_returning_devices_delays_no_edit_at_busy_relays` |
| The board's owner is paused at three or four relays with several nodes | 3 to 4.4 s in 16 of 20 runs | At most 3.0 s with one node a relay | `editors_carry_on_when_their_boards_owner_is_paused_at_four_relays` |
| Two relays and an empty one end an outage of 20 or 45 s | 2.8 to 4.2 s in ten runs | 2.4 to 3.2 s in 24 runs after 3 s | `editors_carry_on_when_two_relays_and_an_empty_one_end_a_long_outage` |
| A change beside a typist, with 3 s a write at all five | 12.5 to 17.5 s | Its own three writes need 9 s. | `a_change_waits_only_for_its_own_writes_on_five_slow_disks` |
| The same with one relay down, and 3.9 s a write at another | 5.5 to 13.5 s | Its own two writes need 7.8 s. | `a_change_waits_only_for_its_own_writes_on_a_slow_fourth_disk` |
| [Four copies rotate](bugs/rotating-copies-time-out.md), with nobody else online | 7 to 11 s | 3 to 6 s with another member online | `four_running_copies_rotate_promptly_with_nobody_else_online` |
| A device removes a user from 20 groups | It builds 14 to 20 commits in one turn. | | `a_device_builds_only_a_few_commits_in_one_turn` |

The last test counts commits, since the simulator charges devices no time. The [package's waits](reading-a-roster.md#results) were not measured again.

### What no longer counts as a stall

**Snapshots after many crashes.** We crashed all five relays again and again, with an edit at each in between, and then added a user after a deletion, which needs a snapshot. That took 1.3 to 1.6 s after 10, 70, 280 and 560 crashes alike.
After 560, the longest turn of any device or node took 84 ms of processor time for the first snapshot and 16 ms for the next, against 4 ms after 10. That is in a debug build, with the simulator's checks. The work [still grows](retiring-logs.md), but nobody waits for it at these sizes.

### What only real runs show

These were seen on real processes of 0.6, in runs that we have not repeated. So they are not disproved.

| Seen there | In the simulator now | Why no test can show it |
|---|---|---|
| A silent relay stalled editors for 4.9 s, two for 2.7 s, a one-way cut for 7.1 s, and a relay that none hears for 3.5 s. | At most 0.6, 2.2, 0.6 and 2.0 s, in five seeds each, with one node a relay and with four. | It took thousands of devices that moved at once, over real sockets. A silent relay among starved ones does [fail a test](bugs/stalls-under-heavy-load.md). |
| The slowest of 300 changes at once took 5 s, and 11 s if their committer went silent. | 2.1 s, and 2.3 s with the last committer paused beforehand, in one run each with 400 members. | The real group had 2,000, and the simulator charges devices nothing for building and checking commits. One such run already takes a minute. |
| Single changes took 20 to 79 s when all was calm. | [Two searches](what-an-add-waits-for.md#what-is-left) found none. An add does take 22 s in a space with deletions on 80 boards, and 142 s at 64 kbit/s on a board of 500 kB with a deletion. | They were a few among thousands, in runs with 100,000 devices, and the reports do not say which they were. So we cannot tell whether they were such adds. |
| One save took 18 s on an overloaded machine. | Starved relays give waits of up to 9 s. | It happened once, and nothing recorded which process had no time. |
| A node reads cold data on its main thread. That [added 5 ms](../docs/performance.md) with a store larger than memory. | Nothing, since its stores are in memory. | It needs a real disk whose reads are slow, and a store that the page cache cannot hold. |

For the cold reads we timed an upload's read of 2 MiB, with the page cache emptied, on a busy virtual machine. In three passes over 36 MB the first read took 12 to 64 ms, and the median one 1.4 to 1.8 ms.
[Asking the kernel to read ahead](cold-reads-ahead.patch) gave 8 to 23 ms and 3.0 to 3.4 ms, so it is not in the code. Only the first read waits, and no hint comes before that. Moving it needs a store whose reads can be put off, which changes every caller.
