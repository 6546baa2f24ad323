# Relays forgot a committed epoch until a member came back

**Found by** a model tester of 56be720, who recorded a load and checked it against the promises. Release 0.4.0 had it too.

**How it showed.** `group add` exited with 0, and all five relays were killed within one slow disk write. The added user was then told that it was no member. With writes of 2.6 s, a removed user's later edit was saved at five sound relays, and counted.

**Cause.** The votes were on disk, and the certificate was not. A relay sent each vote once and counted votes only in memory, so the epoch was chosen and nobody knew. Only a member's next proposal would bring it out. Also, a removal was released to apps after 2 s even if no relay had it on disk.

**Fix.** A relay keeps the proposal that it has voted for. While the slot stays open and no higher ballot has come, it repeats the proposal and its vote: when it starts, when a peer returns, and after 4 s, doubling to 64 s. A removal is released only once three relays have it on disk, or all that are in touch.

**Not chosen.**

- Storing the signed vote and sending that again is always safe, but does not help when one of the three voters is lost.
- Signing a vote again under any ballot is unsafe after a recovery, since a promise from before it may not have reported that vote. So the relay stops once it is outbid.
- Making every outcome wait for three durable certificates adds a round trip to each change.

**Cost.** A vote writes about 1 KB more, until its epoch is learnt. A proposal that was abandoned after one vote now commits by itself, where it used to wait for the next proposer to finish it.

**A hole in the fix.** A second model tester kept the relays down for 125 s. The repeated proposal was then too old, so a relay that had not voted objected to its date, and two voters repeated it for ever.
A relay now drops its objections, and the check of directories, once two others have voted, since one of those is honest. It asks for their votes when it objects. `two_voters_bring_it_to_the_others_long_after_its_date` shows it.

**What is left.** If a higher ballot reaches every voter just before such a crash, the epoch still waits for a member. So does a vote that an earlier release stored.
`a_committed_epoch_comes_out_though_its_voters_were_outbid` is expected to fail. Storing the signed vote as well would close it where three voters survive.

**Tests.** `crates/sim/tests/membership/forgotten_epochs.rs`. Its first script passed before the fix, because a simulated power loss keeps some unsynced writes and one relay's certificate is enough.
