# A relay that is behind gives a newcomer deleted text

Seed 85002099 pointed to it, and a model tester wrote the script. An admin removes the only other writer and adds a guest, whose relay hears late of both epochs. That guest got deleted text in 8 of 10 runs.

**Cause.** A relay takes no record from after a removal until it knows of that removal. It then enters both epochs at once, and serves the guest before it has pulled the renewal's notices.

**A wrong guess.** The relay seemed to judge the sole writer's confirmation by the earlier members. Judging such notices again in their own epoch changed no run, since they had not arrived.

**Fix.** A relay that has learned of an add pulls its peers' heads and notices before it serves the newcomer. A row remembers the add until repair has caught up, so a restart does not forget it.

| Option | Verdict |
|---|---|
| The add names its snapshot | It is exact, and would also cover a relay that is cut off. But it changes signed history, and a group can have 10,000 boards. Built later, as below. |
| Notices travel with epochs | It misses a relay that learns the epoch by votes, or from a device. |
| Wait for routine repair | A listing can be 10 s old, and every join would wait for that. |
| Ask on every first read | Built first. It delayed the opening of new, empty boards too, which upset three scripts. |
| Ask only if the board had records at the add, or when an older edit arrives | **Kept.** It costs a newcomer one round trip to the third-nearest peer, in the seconds after its add. That was 0.3 and 0.7 s in two simulated runs, and has not been timed on real processes. |

**A relay that is cut off.** At first it served what it had, since edits must go on with one relay, and that still leaked. If it knows that it may be behind, it now waits for one peer before it answers a fetch
that would begin with a snapshot or a record from before the add. It still takes subscriptions and edits, and serves a cursor that has passed such a record, since that reading began elsewhere.
An older edit that arrives meanwhile ends the subscription first, or it would be delivered live.

The first version had every relay wait for two peers. That also closed the case of two relays, but it failed three scripts in `snapshots::endorsements`, where a newcomer opens a board with one or two relays just after its add.
The second went by missed batches alone, and leaked: the relay was cut off before it was told of them. Peers that fall silent while they are being asked now count as a sign too.

**Naming the renewal.** Two relays that both lacked the renewal still satisfied each other, and a relay learns of a missed batch only from its origin. So an add or a link now names each board's latest snapshot that its author knows,
and not only those of this share, since a relay can be hours behind. A relay that has it serves at once, which keeps the `endorsements` scripts. One that lacks it needs two peers.

| Choice | Why |
|---|---|
| The name is the number of records under the snapshot. | A relay may have skipped to a later snapshot, and would never see a digest. |
| The names follow the action in the intent's record. | No old record changes, and adds and both kinds of link need no further variants. |
| The roster keeps them. | A link is used long after it was made, and a relay that skips to a checkpoint sees no intents. |
| Two peers' answers overrule a name. | A made-up number then costs nothing while a majority is in touch. For that a share must always wait until three relays hold the notices. Groups of one or two writers used to skip that round of witnesses. |
| At most 32 boards are named. | That fits the 1 KiB which the largest add leaves in its record. Further boards need two peers, so a newcomer to a large space may have to wait for a majority to read those, if its relay lost that within seconds of the add. |

The earlier signs of being behind stay. They also cover a renewal that the sharer never knew of, such as one between the making of a link and its use.

**Tests.** `two_relays_that_are_cut_off_without_the_renewal_give_no_deleted_text`, `nor_do_relays_that_know_of_no_gap_after_an_add_or_a_link_on_any_board`,
`a_relay_that_is_cut_off_with_the_add_and_without_the_renewal_gives_no_deleted_text`, `a_guest_who_has_begun_to_read_goes_on_at_a_relay_that_is_cut_off`,
`a_relay_that_hears_late_of_a_removal_gives_a_guest_no_deleted_text` and `a_relay_that_has_missed_the_renewal_gives_a_guest_no_deleted_text`.

**More than 32 boards.** `a_relay_that_is_cut_off_after_an_add_serves_all_of_a_large_space` is expected to fail. We [tried naming 1,024 boards](lagging-relay-serves-deleted-text.patch), and that test's guest then read all 34.
But the names take up to 19,459 bytes, in the roster and in the intent for each added user, where the largest add leaves 1 KiB. Release 0.6 refuses such an intent, so the limit would have to follow the group's rules, and a mistake there splits a group to spare a wait.
A space may also have 10,000 boards. A whole fix would put the names in a record of their own, which the add names by its hash and relays must hold before they vote.

Three other ways were weighed and not built, since each trades a short wait for a leak or for little.

| Option | Against it |
|---|---|
| The add names the sum of the further boards' records. | One board that is ahead makes up for one that lacks its renewal. |
| A relay serves a board whose snapshot is of the epoch before the add. | A share may renew twice in one epoch, and so does an open link. |
| The add names a hash of all the further boards' snapshots. | It is safe. But it matches only while no board has had a snapshot that the sharer has not read, and each relay would read up to 10,000 rows to compare it. |
