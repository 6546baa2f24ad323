# A relay that is late, but in touch, serves a removed device after the commit

**Found by** the model-run audit, in its starved runs. **It is open for a relay that gets even the proposal late.**

**How it shows.** The sender and the removed device are at one relay, which learns the epoch late. Until then the sender uses the old key, and the relay passes the edits on.
No app has been told by then, unless the relay is later than the 2 to 10 s that a release waits.

**Cause.** A relay served a group until it had counted the votes and validated the epoch. On a starved node, validation queues behind other groups'.

**Fix, for four relays of five.** A commit needs four relays' assents. So a relay now suspends the devices that a proposal would remove, before it assents or validates.
It reads the removing intents from the value and checks their signatures and their authors' rights, so no member can blind another with a made-up proposal.
A relay that assents on a peer's question alone has not seen the value, and counts as late.

**Cost.** One more signature check for each removing intent at each relay, and one more hash of each proposal. A device whose removal does not commit is served again when the epoch is decided, or 8 s after the last proposal.
We first meant to hold it for as long as the group is busy. But its own retries keep the group busy, and it may be the only one left to commit.

**What is left.** Before any message about the removal reaches it, the fifth relay sees just what it would if there were none. So one of three things must give:

| Design | What it costs |
|---|---|
| The commit waits for all five assents, up to 2 s. | The late relay serves the removed device for just as long, and the whole group keeps the old key meanwhile. More edits leak, and they are only called "before the commit". A liar gets back the 2 s that [an earlier fix](old-key-used-after-a-removal.md) took from it. |
| Each delivery waits for one peer's word. Any two relays include one that has assented. | Every edit and cursor between devices at one relay takes a round trip between relays, 91 to 166 ms in the lab's five regions. The wait must lapse within 3 s, so a relay that is later than that still leaks. |
| The relay serves until it hears. | The leak. The sender stops at its first receipt from a peer that knows, or when it has [asked a second relay](liar-keeps-a-sender-on-the-old-key.md). |

We kept the third. The first two were reasoned through and not built. Beyond 3 s no design helps, since that relay cannot be told from one that is cut off.

**Tests.** In `crates/sim/tests/edits/returning_relays.rs`, `a_relay_that_has_the_proposal_hands_the_removed_device_nothing_however_late_it_learns_the_epoch` failed before the fix.
`a_relay_that_is_only_late_hands_the_removed_device_nothing_after_the_commit` is expected to fail.
