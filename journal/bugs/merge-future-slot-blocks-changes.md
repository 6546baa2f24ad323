# A proposal for a later slot stopped all of a group's changes

**Found by** a model tester of 6dba9c2, whose part was merging and hostile members.

**How it showed.** A viewer changed the slot of its own `Accept` from 2 to 127, once at each relay, and then kept the group in the relays' memory. No change committed any more, its own removal included.

**Cause.** An acceptor has room for one waiting request from each relay, and replaced it only with a higher one. A request for a later slot cannot be checked, so it stayed, and outranked every true one.
`Prepare` had the same flaw with a huge ballot, which the tester had suspected and a script confirmed.

**Fix.** Two rules, in `epochs/voting.rs`.

- Only a request that has been checked keeps its place. An unchecked one gives way to whatever its relay sends next.
- A relay passes on no request for a slot that it has not reached. Peers take such a request as the relay's word that it holds the earlier epochs, so they would also have tried to fetch epochs that do not exist, and told strangers "catching up".

**Cost.** A proposer that is ahead of its own relay must ask again. A late copy of an old request can displace one that waits for its epoch, which also costs one repeat.

**Tests.** `a_proposal_for_a_later_slot_displaces_no_other` and `a_high_ballot_for_a_later_slot_displaces_no_other`, in `crates/sim/tests/membership/faulty.rs`.

**Wrong turns.** The first script left the other members online. They committed the viewer's change for it, so it never got to propose. The second killed the viewer in the very turn in which it asked for the change, which was then on no disk.
