# A sync waited for an owner that was down

`board set` took up to 2.5 s while relays restarted one at a time. A model tester traced it with six devices that ran the command in a loop, while each of six nodes was stopped twice for 2 s.
The median was 0.06 s, and every slow command took 0.74 to 0.79 s. That is `STRAGGLERS_WITHIN`, for which a sync waits for the relays that are in reach and have not answered.

A device knows only which *relays* are in reach. A relay with two nodes stays in reach while a board's owner is down, so each sync of half its boards waited, for as long as the node was away.
The board's owner had not even passed the question on.

The owner now says so, in `Unasked`, and the sync does not wait for those relays. That takes no further trust, since an owner could as well drop their answers. The quorum is unchanged.
A sync that asks before the stop is known still waits its 0.7 s. The four stops at the relay with two nodes made 36 commands slow before, and 10 after, on a loaded machine.

The first version also named relays of one node, which repeats what devices hear anyway. Its further messages took the median stall of `editors_of_a_group_that_was_founded_in_two_epochs_carry_on_through_such_restarts` to 3.2 s, over its limit of 3 s.
That test's stalls are a known issue in one run of five, so it may have been chance. Federations with one node a relay now send what they sent before.

Test: `a_sync_does_not_wait_for_an_owner_that_is_down`.

## The longest waits are a removal's

`scripts/mixed-releases` still showed 2.1 s after that fix. In its record, each team's slow commands overlapped a removal or a revocation that began within 0.6 s of the stop and took 2 s. Removals that began a second after a stop took under 0.4 s.
Relays do not vote for a removal until each peer that they have lately heard has suspended the device, and a node's notice of its stop did not shorten that. A command first waits for its group's changes.

Now it does, until that node next sends anything about epochs. A node that starts asks its peers for a group's newest epoch before it serves the group, so it is waited for again by then. That costs one lookup for each such message.

Tests: `a_removal_does_not_wait_for_an_owner_that_has_just_stopped`, and `nor_do_edits_at_a_relay_that_says_it_stops_and_is_back_before_the_commit` for a quick return.

In the script the removal now takes 0.44 s. The sync after it still waited, since a heartbeat's answer that the notice had overtaken made the node count as up for a moment, and a device was told so. Such an answer is now ignored.
