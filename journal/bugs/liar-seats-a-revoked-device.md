# A revoked device could get a seat through a lying relay

**Found by** a model's review of the known bugs at 6dba9c2. The guarantees listed both cases as beyond any design, and they were not. Only the simulator has shown them, since they need a relay that lies.

**How it showed.** In one script two relays had missed a revocation, and a third said that its directory agreed. In the other, a member with changed code proposed the seat, and a liar then claimed to have voted for it. The thief got its seat in both.

**Cause.** Relays [checked directories](../checking-new-seats.md) before the vote, and three were enough. But they assented before any check, and four assents are all that a liar needs to claim a vote. A claimed vote forces the value on the next ballot, where no check may hold it back.

**Fix.** The check moved before the assent, so the assents that every reported vote carries now prove it. Four assents include an honest relay that holds the revocation, and that one refuses. A value that is forced by one relay's vote without assents is checked like a new one.

A relay that cannot check must not stop a group while another is down. So one whose directory merely lacks a record, or gives no answer for half a second, assents after three others. A relay no longer assents to a value that it has not seen, so those that wait for it send it the value.

**Not chosen.**

| Option | Why not |
|---|---|
| Signed verdicts kept with each vote | They are a second set of signatures with the same job as the assents, and a change of the stored format. |
| Check a forced value again if only one promise reports it | A liar that withholds its promise could then stop a group for good after an honest race. |
| Release the Welcome only after the certificate | A committer that crashes would leave a chosen epoch that nobody can join. |
| The committer repeats each admin's lookup | It costs a second lookup for every add, and only narrows a race. Relays refuse the seat either way. The thief gets at most 10 s more of history than if the add had committed at once. |

**Cost.** Validation and the assent's write no longer overlap, so a commit takes one validation longer. If two relays are too slow to validate, it waits half a second.

**Tests.** In `crates/sim/tests/membership/seats.rs`: `two_relays_that_missed_a_revocation_and_a_liar_give_the_device_no_seat` and `a_liar_that_claims_a_vote_for_a_members_proposal_gives_an_outcast_no_seat`.
Two early versions of the second proved nothing: one took any new epoch for the seat, and in the other a relay dropped the claim for an incomplete value. `choose_unseen` in `crates/relay/tests/epochs/recovering.rs` kept two relays from voting by hiding the value, and now hides the assents and restarts them. A model tester noticed that without the restart they kept the value.

## A new group

A first epoch has no assents, and three relays that agreed were still enough for it. The guarantees listed that as beyond any design, until a reviewer doubted it. In the script, two relays that had missed a revocation and a liar let the thief found a group.

A relay now votes for a first epoch only if a fourth holds no such revocation either. So a relay's verdict says whether it holds one, or only lacks a record. Three will do if the other two are out of touch, or have given no verdict for 2 s.
We first waited 4 s, which is just when a quiet group leaves a relay's memory, and the creation then did not end in time.
Counting every objection would have needed no change to that message, but two relays that only lack a new user's records would then have stopped that user's groups.

**Cost.** Creating a group waits for the fourth verdict, as every later change does for the fourth assent. It waits 2 s if two relays are in touch and give none, and for as long as one lies while another is down.

**Tests.** `two_relays_that_missed_a_revocation_and_a_liar_give_the_device_no_seat_in_a_new_group` and `a_new_group_waits_only_so_long_for_a_fourth_relays_check`.
