# A relay that is late, but in touch, serves a removed device after the commit

**Found by** the model-run audit, in its starved runs.

**How it shows.** The sender and the removed device are at one relay, which learns the epoch late. Until then the sender uses the old key, and the relay passes the edits on.
No app has been told by then, unless the relay is later than the 2 to 10 s that a release waits.

**Cause.** A relay served a group until it had counted the votes and validated the epoch. On a starved node, validation queues behind other groups'.

**First fix, for four relays of five.** A commit needs four relays' assents. So a relay now suspends the devices that a proposal would remove, before it assents or validates.
It reads the removing intents from the value and checks their signatures and their authors' rights, so no member can blind another with a made-up proposal.

**Cost.** One more signature check for each removing intent at each relay, and one more hash of each proposal. A device whose removal does not commit is served again when the epoch is decided, or 8 s after the last proposal.
We first meant to hold it for as long as the group is busy. But its own retries keep the group busy, and it may be the only one left to commit.

**The fifth relay.** Before any message about the removal reaches it, it sees just what it would if there were none. So one of three things must give:

| Design | What it costs |
|---|---|
| The relay serves until it hears. | The leak: in a script with a relay that is 1.5 s late, the removed device reads edits for over a second after the commit. |
| Each delivery waits for one peer's word. Any two relays include one that has assented. | Every edit and cursor between devices at one relay takes a round trip between relays, 91 to 166 ms in the lab's five regions. The wait must lapse within 3 s. Not built. |
| **The commit waits for every relay in touch, up to 2 s.** | The group keeps the old key during that wait. |

We first kept the leak, and argued that the wait only relabels it. That is half true. The late relay serves the removed device for just as long, but nobody can see the removal meanwhile and rely on it, which is what the promise is for.

**Second fix.** A relay tells the others when it has suspended the devices, and they vote only then. After half a second they send it the proposal themselves, which also goes round a cut trunk.
Two existing tests showed what the plain wait gets wrong:

- Edits from healthy relays went on to the late one during the wait, where the commit used to stop them. They now travel with the coming epoch's number once a relay is half a second late, so it stores none before it has the proposal.
- The late relay saw a waiting intent and no ballot, so it prompted its own device and outbid the committer. Each new value then started the 2 s again. The wait is now counted from the devices' first suspension, and towards the 10 s by which a relay can delay a removal in all.

Our first version let a relay's own suspension stand in for the epoch itself. Seed 9261035 showed it storing edits from after the commit, and handing them over once the suspension lapsed. Records now say whether their epoch is only proposed.

**Cost.** Each removal takes 20 more small messages, and waits for the furthest relay's answer. A relay that has just died delays it by 1.2 s. One that answers only heartbeats delays the commit by 2 s, and then the word to apps by 2 s as before.
A liar thus gets 2 s more of edits under the old key, all from before the commit. With the removed member's help it could already outbid committers for longer than that.

**What cannot be helped.** A relay that is later than the wait looks to the others like one that is down, and to itself like one with no removal. Any finite wait has such a relay.

**Tests.** In `crates/sim/tests/edits/returning_relays.rs`, `a_relay_that_has_the_proposal_hands_the_removed_device_nothing_however_late_it_learns_the_epoch` failed before the first fix,
and `a_relay_that_is_only_late_hands_the_removed_device_nothing_after_the_commit` before the second.
