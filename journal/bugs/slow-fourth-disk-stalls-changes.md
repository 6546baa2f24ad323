# With one relay down, a second one's slow disk stalled changes and syncs

**Found by** a model tester of the [round of assents](one-liar-can-fork-a-group.md). The first fix covered only a committer that keeps its ballot.

**How it showed.** One relay is down, and another takes 3.9 s for each write. A command's change took 27 to 31 s. With that relay down as well it takes 0.1 s.

**Cause.** The slow relay answers just too often to count as silent, so its promise and its assent are needed. Each new ballot needs both again, and five things caused one. Each showed in a trace once the one before was fixed.

| What ended the ballot | Fix |
|---|---|
| The committer lost its turn while it waited for the fourth promise. | It is not blamed for up to 8 s, if a majority has promised. |
| Its device left the relay 7 s after asking for the change. | It stays for 8 s after its first proposal for an epoch. |
| Its device left because the board's sync failed. Each round of witnesses took a new nonce after 2.5 s, which voided the slow answer, so a sync ended only by luck. | A round that lacks only its fourth witness repeats the same question for 8 s. |
| The slow relay took a ballot of its own, 4 s after a vote that had yet to leave its disk. | That wait begins when the vote is written. |
| A member at another relay volunteered, and got the turn. | The ballot counts as in use while it waits for relays. |

| Changes in a row, on real processes | Before | After |
|---|---|---|
| 3.9 s a write | 7.9 to 27.4 s | 8.1 to 15.6 s |
| 3.2 s | 4.7 to 22.4 s | 4.6 to 12.9 s |
| 2.5 s | 4.6 to 15.5 s | 5.9 to 10.0 s |

That is four writes at most, since the promise and the assent each wait for one that is under way. With all five disks at 3 s, turns are still lost until the patience has doubled, and a change takes 8 to 32 s in the simulator, as before.

**What failed.** An earlier patch blamed no committer while its relay lacked any promises, without a limit. Committers then stayed for over a minute with a relay that hears none, and the real case still took 19.5 s.
Counting a relay as silent whose last write took most of the 4 s was not tried. It would shorten the silence that a liar needs for a fork.

**A test that had passed by luck.** With the new timing, a large proposal on a narrow line was sent twice. Its epoch comes back as bulk, which did not excuse the wait. It now does.

**Cost.** A relay that withholds a sync's fourth witness is left after 8 s in place of 5.5, and one that sits on a proposal after about 8 s in place of 7. A committer that goes silent while a fourth promise is missing is replaced up to 8 s later.

**Tests.** `crates/sim/tests/membership/slow_voters.rs`.

**Syncs were only partly mended at first.** Their test passed for its own world, and failed in 13 of 31 others. Over 16 worlds, 11 of 64 syncs took 13.6 to 21.6 s, and the rest at most 5.8 s. All ended.
We guessed that the device leaves its relay for the late answer. Without that report, as many syncs were slow, and the slowest took 23.6 s. The witness took a third write. It [now overtakes the disk](../one-tracker-for-witnesses.md#a-slow-fourth-witness), and `every_sync_beside_a_slow_fourth_witness_takes_two_writes` passes.

**A second try at five slow disks failed.** A relay blamed no committer for 8 s while its own disk was slow. A change still took 26.6 s.
The trace shows the devices changing relay about every 3 s, which ends their turns. They would have to learn that all five disks are slow, and no health report said that.

**The third try worked in the simulator.** A heartbeat's answer now says whether the node's last write took a second. If every majority has such a disk, a relay blames no committer for 8 s for each write that it awaits, and tells it `SlowDisks`.
The device then holds no late answer against that relay for 19 s, once for each epoch. All 48 changes of `a_committer_keeps_its_turn_while_all_five_disks_are_slow` take under 20 s, where the writes alone can take 18.
The cost is that a liar can keep its own committer for those 19 s, and until the next try fails.
On the real programs a model tester saw no gain. With all five disks at 3 s a sync, three runs of `group rotate` took 15 to 18 s both before and after the change.

**One slow disk beside a dead relay stays at four writes.** That relay's promise and assent are what outweigh a liar, each must be durable, and each can find a write under way.
`a_change_waits_only_for_its_own_writes_on_a_slow_fourth_disk` asks for two, and `a_change_waits_only_for_its_own_writes_on_five_slow_disks` for three. Both are expected to fail.
