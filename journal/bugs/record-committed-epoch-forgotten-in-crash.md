# Relays forgot a committed epoch until a member came back

**Found by** a model tester of 56be720, who recorded a load and checked it against the promises. Release 0.4.0 had it too.

**How it showed.** `group add` exited with 0, and all five relays were killed within one slow disk write. The added user was then told that it was no member. With writes of 2.6 s, a removed user's later edit was saved at five sound relays, and counted.

**Cause.** The votes were on disk, and the certificate was not. A relay sent each vote once and counted votes only in memory, so the epoch was chosen and nobody knew. Only a member's next proposal would bring it out. Also, a removal was released to apps after 2 s even if no relay had it on disk.

**Fix.** A voter whose slot stays open takes a ballot of its own, signed with its relay's key, and runs the same proposer as a device. Acceptors take its proposal only if the promises force the value.
Such a relay can do less than a member with a lying relay, which the model already covers. It begins 4 s after the last step of any ballot, or 0.5 to 2.5 s after a start, in the order of the seats. A removal is released only once three relays have it on disk, or all that are in touch.

A liar could use such ballots to outbid members. So acceptors want to see that a member has made a proposal in the slot, and leave a member's ballot 4 s after each step.

**The first fix, and why it went.** A voter stored the proposal, and repeated it with its vote. That had two holes.

- A second model tester kept the relays down for 125 s. The proposal was then too old, so a relay that had not voted objected to its date for ever. That took a special case, which a forced value does not need.
- A voter had to stop once it was outbid, since a recovered node may have made a promise that did not report the vote. A proposer that vanished after its first phase then left the epoch waiting for a member.

The new rule works from the acceptor's own state. So it also finishes votes that a node has merged in a recovery or inherited in a move, and one that release 0.4 stored, once its group is used.

**Not chosen.**

- Storing the signed vote and sending that again is always safe. It fails when one of only three voters has lost its disk, and votes that list different incarnations do not count together.
- An unsigned proposal under the vanished proposer's ballot would let a liar split the assents of every ballot.
- Making every outcome wait for three durable certificates adds a round trip to each change.

**Cost.** Finishing takes both phases, so two more round trips and writes than a repeat, and the next committer must gather promises again. A vote writes 1 KB less than under the first fix. There is one more message between relays.
A proposal that was abandoned after one vote commits by itself, where it used to wait for the next proposer to finish it.

**Tests.** `crates/sim/tests/membership/forgotten_epochs.rs`. Its first script passed before the fix, because a simulated power loss keeps some unsynced writes and one relay's certificate is enough.
`a_relay_can_propose_only_what_the_promises_force` and `a_lying_relay_cannot_use_a_ballot_of_its_own_against_a_members` guard the limits.
