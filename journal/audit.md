# The audits

Each was made by a model that wrote none of the system and did not read its implementation, so the verdicts here are
model-labelled. The harness is in [audit/](../audit/README.md). The third to the sixth ran on separate machines, with real power
loss and partitions. None played a lying relay.

## The first

It listed 24 [promises](../audit/promises.md) and checked 17, in six runs of 17 faults and about 22,000 events each.

| Found | Outcome |
|---|---|
| With only stale or wiped relays in reach, `group add` was refused for good, and `group list` and `sync` gave incomplete answers with exit code 0. | Fixed in ca129ce. `audit/stale.py` keeps the case. |
| The guarantees left out two relays that missed a removal, and paused relays. | Both are now stated. |
| On ddbee0d the lab, as background load, reported `same_board` in 1 of 60 groups. No history was kept. | Not seen again in three repeats, in five later fault runs at 900 changes a minute, or below. Two causes that fit were [found and mended](removed-writers.md#boards-that-differed-with-no-liar) later. |
| The simulator's progress check had been weakened, by 340 ms for each record and by skipping groups made only of copies. | Both were removed in 66e9337. Seed 12 now fails. |

## The second

It listed 25 promises and checked the same 17, on 8422995. These ran once each, all at the same time.

| Run | Size | Result |
|---|---|---|
| `local.py --full --seed 11` | 17 faults, 19,931 client events | All 14 rules hold, and 14 of 14 forgeries are caught. |
| `audit/load.toml` on those relays | 60 groups, 669 changes, 170 s | No violation. The generator lagged, so the run is void for figures. |
| `local.py --full --seed 12 --trim` | 17 faults, 20,893 client events | All 14 rules hold, and 14 of 14 forgeries are caught. |
| `stale.py` | | No answer was taken from stale relays. |

The load ended during the sixteenth fault. `local.py` itself was paused until then, so that it could not stop the relays early.

It also judged changes to fault tests.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The lab stops all of a fault's nodes before killing any (d045feb). | Yes. Nodes were still up when the checker took them for dead. | Yes. The checker is unchanged, and the kills are closer to simultaneous. |
| The browser's quota is set before the database exists (09cdef1). | Yes. Chromium caches a database's room, and let 3.2 MB past a 1 MiB quota that was set later. | It forces a real quota error. The old version was never committed, so its assertions were not compared. |
| The simulator's progress check is restored (66e9337). | Yes, too lax. | Stricter. It excuses a copy only if the group is one device and another copy works. |
| An edit leaves before it reaches the device's disk (811ecc4). | Yes. Its slow disk did not act on devices. | Stricter. It requires that the write is unsynced, and lost in some seed. |
| Seed 12 is pinned as a failure (81a19e4). | No. It shows a real defect. | No. The seed stops there, before its board and secrecy checks. The other 199 are as strict. |
| A copied member's return is tested apart (ba6c02b). | No. It showed a real defect, one time in eight. | For an ordinary member, yes. A copied one now gets another member's help. |

The last two recorded known defects and did not fix them.

## The third

It listed 32 promises and checked 22, on 909fb12. Seven virtual machines on one network took part: five relays and a spare
with one core each, and a client with four. Each run had 280 s of load: four command-line groups, and the lab with 60 groups at
2,280 edits a second. Each ran once.

| Run | Faults | Command-line events | Answers | Stalls over 3 s with one relay harmed |
|---|---|---|---|---|
| A | Power loss at one relay and twice at all five; nine partitions, three of them one-way | 21,000 | **One newcomer lacked four saved edits.** | 1 |
| B | 19 kills, pauses, lost disks and operators' changes | 18,000 | All right | 2 |
| C | The same, with `--trim --seed 1` | 17,000 | All right. The load ended during the eighteenth fault, which also fails the run. | 3 |

So all three failed. The 14 rules on the command-line record held in each, and the checker caught 16 of 16 forgeries.
A file that was written without a sync was empty after the power losses, so they did drop data.

### What it found

**A newcomer can lack saved edits of a removed writer.** In run A the clients could reach only one relay for 14 s. Four edits
of a guest were saved a second after the heal, and the newcomer at the end never got them. No history was kept, so the harness now keeps it.

To get it again, the same cut was played in network namespaces on one machine, at 900 changes a minute and with a newcomer in every group.
Two cuts without snapshots lost nothing. Five cuts with `--trim` lost 28 edits in one group of 60:

| At, s | What happened |
|---|---|
| 4.3 to 9.6 | The guest makes edits 7 to 34, with one relay in reach. |
| 5.6 | An admin asks to remove it. |
| 9.88 | The cut has healed, and those edits are saved. |
| 10.23 | The removal commits. The guest is later added again. |
| 63 | A newcomer joins, and gets edits 0 to 6 only. All six founders have 0 to 34. |

d4b00c6 mends a likely cause. The five cuts, played once on 46ba5fc, then lost nothing, and the longest stall fell from 28.6 to 8.7 s.
That is weak evidence, since only one group in 60 had failed.

**Stalls.** These are the longest that a connected editor waited to save or see with nothing arriving. The lab called all three runs void,
as 1% of its edits were made 60 to 220 ms late on a nearly full client machine. Read the figures to a few tenths of a second.

| Fault | Held, s | Stall, s | Within 3 s, where that is required |
|---|---|---|---|
| One relay killed; without power | 6; 13 | 0.2; 1.1 | Yes |
| One relay silent; silent one way | 14 | **3.5**; 2.4 | No |
| One relay paused, 3 s after all five rebooted | 12 | **5.2, 5.4** | No. On loopback, with no reboot before, it was 1.0, 3.01 and 3.05. |
| An empty disk, 5 s after a pause of three | 1 | **16.4, 9.2** | No. On loopback, with no such pause, it was 0.1 to 0.9. |
| An old disk | | 0.8, 1.3 | Yes |
| Growing from one node to four | | 0.5, 0.2 | Yes |
| Rolling restart, of five nodes and of eight | | 0.8 to 2.1 | Yes |
| Adding a node and draining the old one | | 2.8, 1.9 | Yes |
| A new operator | | 2.3, **5.7** | No. It caught up in 10 s, and in 58 s with `--trim`. |
| Two relays killed; paused | 12 | 0.4 to 0.9; 7.6, 5.3 | |
| All five without power; killed and then rebooted | 2 to 3 | 7.5, 7.2; 15.6, 10.0 | |
| One relay cut from its peers; two; two, one way | 14 | 3.3; 11.9; 15.9 | |
| No majority anywhere | 14 | 21.5 | |
| Clients with two relays; with one | 14 | 7.7; **49.5** | |

The long stalls outlast their faults, by up to 35 s, and several end after about 8 or 16 s. That looks like retry timers that back off and are
not reset when a relay returns. This is a guess from the times alone. With two relays cut from the rest, some edits took 16 s to be seen,
though every device could reach the majority.

**Opening a board is slow if it races a commit.** With no fault, on loopback, 57 of 564 commands that began within about 0.1 s of a
change in their group took 0.9 to 4 s. None of the other 905 did, and the median was 95 ms. The separate machines show the same 2 s tail.

The operator's guide was enough for every step. It has one rough edge: `--ask` needs the node's machine and signing needs the one copy of the keys, so
a relay on two machines is soon left with `--unchecked`.

### How the harness got there

| Choice | Why |
|---|---|
| Every machine runs the same fault script, and they meet between steps. | A timetable cannot wait for a repair, and two lost disks at once are outside the promises. One script also serves one machine and seven. |
| Witnesses date the faults from outside. | Times typed in by hand are loose, and do not show that a cut held. The witnesses found exactly the 12 faults applied. |
| The lab runs in phases of one second. | That dates each stall from the documented report. Its clock starts a second after it says so, which at first put stalls before their faults. |
| The checker excuses one kind of lab violation in a partition. | The lab excuses a removed device that gets a late edit in its own partitions, and cannot know of others. A rehearsal showed this, and run A had three. A second model [checked it later](#changes-to-the-checker). |

With the clients on the minority's side, the checker does not apply that exception. Each of the three namespace runs of that cut failed on one or two such
edits, about when it healed. They fit the case that the guarantees list as not covered, but the record does not show which relay a device was at.

## The fourth

It repeated the third's runs on the fixes, with the same faults, times, seeds and load. The client's machine had eight cores
this time, so the command line made more calls. Each run was played once.

### On f2f42af

| Run | Faults | Command-line calls | Failed on | Longest stall with one relay harmed |
|---|---|---|---|---|
| D | As B | 21,500 | **The load ended during the seventeenth fault**, because a new node caught up slowly. | 2.7 s |
| E | As A | 29,700 | **A removed device was handed 19 late edits.** | 1.4 s |

The other 15 rules held in each, no saved edit was lost, and the checker caught 16 of 16 forgeries.

**A relay that has just returned serves a removed device.** In run E the clients could reach only one relay for 14 s. In one group of 60:

| At, s | What happened |
|---|---|
| 165.2 | An admin asks to remove the guest. |
| 175.1 | The relay's log shows all four trunks up again. |
| 175.70 | The admin is told that the removal has committed. |
| 175.71 to 176.09 | Four members make 19 edits in the old epoch. |
| 176.36 | The guest is handed them. |
| 176.5 to 176.7 | The guest and those members learn of the removal. |

Nothing leaked that was sealed in the new epoch, or by a device that knew. But the guarantees excepted only relays that are cut off or paused,
and this one had been back for 1.2 s.

**A new node caught up slowly.** The two steps of the shard move took 43 and 45 s, against 5 and 10 s in run B. In both runs
the node shared one core with two others.

**A removed writer's unsaved edits can reach members minutes apart.** In run D, just after all five relays rebooted, two guests
were removed within about a second of their last edits. Those were never reported as saved. One member got such an edit after 211 s, and
three got eleven after 46 to 51 s. The boards ended equal, so no promise is broken. It shows only in the `seen` column, which has no limit.

### On b5eddfb

| Run | Faults | Command-line calls | Failed on | Longest stall with one relay harmed |
|---|---|---|---|---|
| F | As C | 19,800 | **The load ended during the eighteenth fault**, as in run C. | 2.98 s |
| G | As A | 28,000 | Nothing | 1.7 s |

No answer was wrong in either. The other 15 rules held in F, all 16 held in G, and the checker caught 18 of 18 forgeries.
G does not clear run E's leak. No fix was made for it, and it needs a removal in the second after a heal.

In F the shard move's two steps took 8 and 39 s, against 4 and 11 s in run C. The new operator caught up in 40 s, against 60 s.
Meanwhile 22 of the command line's 32 changes timed out, against 3 of 113, and all committed later. The new nodes share the spare's one core,
so the audit cannot say how much of this a machine of their own would remove.

So neither D nor F had the lab's load on its last faults. Their stalls are not known, though the command line's record covers them.

### On af30ac4

This came after two more fixes to devices. Both runs failed, and nothing that they found has been mended.

| Run | Faults | Command-line calls | Failed on | Longest stall with one relay harmed |
|---|---|---|---|---|
| H | As A | 29,700 | **A removed device was handed one late edit.** | 1.8 s |
| I | As C | 20,200 | **A member was told that it is not one. A new node took over 60 s to catch up.** | 2.1 s |

Fifteen rules held in H and thirteen in I. No saved edit was lost, and the checker caught 18 of 18 forgeries.

**The leak of run E came again,** as the three-way partition healed. The edit was made 4 ms after the admin was told of the removal,
and handed over 75 ms later. One trunk was still down for another half second. So two of the three runs of these faults showed it.

The machines' network also failed twice by itself in run H. Two links were down for 9 s, which cut the last fault's record from 14 s to 4.
One was down for 1.3 s after the load, which the checker reports as a fault that outlasted it.

**A newcomer was refused on the word of stale relays.** In run I an add was confirmed 0.1 s before the three relays that knew of it
went down, and one returned with an old disk. The newcomer's `show` rightly exited with 3. Its `board set` then exited with 1 and
"this device is not a member of the group", a second before its removal was asked for. That breaks `faults_cost_only_time`.

**The shard move's second step took 77 s.** The new node's trunks dropped again and again, and one node of another relay also failed
`status --wait 60`. That breaks `nodes_recover`. The move outlasted the load, and the last two faults were not played.
This step took about 11 s in both runs on 909fb12, and 45, 39 and 77 s since. The client's extra cores added some load, so the comparison is not exact.

### Stalls, before and after

In seconds. The lab made 1% of its edits 90 to 115 ms late, and processors differ between machines, so read these to a few tenths.

| Fault | Held | 909fb12 | f2f42af | b5eddfb | af30ac4 |
|---|---|---|---|---|---|
| One relay killed; without power | 6; 13 | 0.2; 1.1 | 0.2; 1.1 | 0.2; 0.9 | 0.5; 0.9 |
| One relay silent; silent one way | 14 | **3.5**; 2.4 | 1.4; 1.4 | 1.5; 1.5 | 1.5; 1.8 |
| One relay paused, just after all five rebooted | 12 | **5.2, 5.4** | 1.5 | 1.5 | 1.7 |
| An empty disk, just after a pause of three | 1 | **16.4, 9.2** | 1.7 | 1.6 | 1.2 |
| An old disk | | 0.8, 1.3 | 0.6 | 0.3 | 0.3 |
| Growing from one node to four | | 0.5, 0.2 | 2.6 | 0.9 | 1.6 |
| Rolling restarts | | up to 2.1 | up to 1.4 | up to 1.2 | 0.6 |
| Adding a node and draining the old one | | 2.8, 1.9 | 2.7, in part | 2.98 | 2.1, in part |
| A new operator | | 2.3, **5.7** | not measured | 2.1, in part | not played |
| Two relays killed; paused | 12 | up to 0.9; 7.6 | 0.3; 2.1 | 0.3; 2.2 | 0.3; 1.7 |
| All five without power; killed and then rebooted | 2 to 3 | up to 7.5; 15.6 | 5.1; 3.5 | 5.0; 4.6 | 4.9; 3.7 |
| One relay cut from its peers; two; two, one way | 14 | 3.3; 11.9; 15.9 | 1.4; 0.7; 0.8 | 1.5; 0.5; 1.3 | 1.5; 0.2; 0.9 |
| No majority anywhere | 14 | 21.5 | 14.7 | 14.2 | 13.9 |
| Clients with two relays; with one | 14 | 7.7; 49.5 | 3.3; 18.2 | 3.3; 17.4 | 2.8; 17.2 |

With no majority anywhere, every device could still reach two relays that reached each other, yet some edits took 7 to 9 s to be saved.

### Changes to the checker

A second model checked the exception for partitions. It found these gaps. Each change only adds ways to fail.

| Gap | Change |
|---|---|
| The lab reports only a group's first leak, so an excused one could hide a worse one. | `leaks.py` lists them all from the kept history. On five kept cases, its first is the lab's to the microsecond. |
| A void run of the lab passed, even one that had lost a worker. | It fails, unless the only cause is edits made under 0.3 s late. Every run so far was void for that cause. |
| The exception lasted until 3 s after a partition, which is wider than the guarantees. It would have excused run E's leak in another kind of cut. | The edit must have been made before the partition ended. |
| `leaks.py` at first took a removed device's entry into a later epoch for its return, and had no forgery. | It takes a committed add. Two more forgeries cover it and void runs. |

Runs D to G were checked again with all four, and their verdicts stayed. H and I had them from the start. Run A kept no history, so its three excused leaks now count against it.
Each arrived before its partition ended, so the new rule would excuse them too.

## The fifth

It listed 38 promises and checked 28. Ten virtual machines on one network took part: six with one core for the relays and the spare,
and four with eight for the devices. The lab made 2,260 edits a second. No run on them was void, and each was played once.

### Before the last fixes

| Run | Commit | Faults | Failed on | Longest stall with one relay harmed |
|---|---|---|---|---|
| J | 5de863d | As C | **One `show` lacked a saved edit.** | 1.6 s |
| K | 5de863d | As A | **Three did.** | 1.8 s |
| L | d7dbac4 | The second list | Nothing | 1.9 s |

**A read lacked the edit of a writer who was being removed.** Seven reads in J and K exited with 0 without an edit that had been saved
0.4 to 1.1 s earlier. Each time, the author's removal committed during the read. The old allowance of 3 s had hidden this.
d7dbac4 has the fix, and no read in run L lacked an earlier edit.

**A disk that had room again took 9 to 10 s to catch up** in run L, against 0.6 s for a damaged one that started from nothing. That breaks no rule.

**A removed guest's edit counted,** in one run on a single machine. Two relays were down when the removal committed. Then the other three
went down, the two came up, and the guest wrote there. The guarantees list this under what cannot hold, so the rule asked for more than is promised.
It now excuses that sequence of faults alone and prints how often it did. Six forgeries that each differ from it in one way must still fail.
For that one case the rule is less strict than before.

**Devices now crash too.** The guarantees promise that, and no audit had played it. With `--fragile --full --trim` on one machine,
all 17 rules held over 3,116 kills. The first draft woke a backup with no member online, which the guarantees exclude, and failed for that reason.
A copy that its twin's key rotation had left behind saved nothing for as long as no majority was up, 12 s.

### On d841e32

**The audit does not pass.** No answer was wrong, but three runs of five broke a rule on time. None was played
again on this code. The checker caught 28 of 28 forgeries in each, and none of the exceptions for removals was used.

| Run | Faults | Command-line calls | Failed on |
|---|---|---|---|
| M | As A | 18,600 | Nothing |
| N | 20 cuts of 6 s | 12,800 | Nothing, once its faults were supplied; see below |
| O | As B | 13,300 | **An editor stalled for 3.1 s in the shard move. The last fault outlasted the load.** |
| P | As C | 10,900 | **An editor stalled for 13.5 s when an operator was replaced.** |
| Q | The second list | 16,100 | **With four disks full, two live viewers of four printed no new edit in 12 s.** |

| Promises | Verdict |
|---|---|
| 1 to 17, 19 to 21, 24, 25, 28 | Hold |
| 18 and 22: edits are seen with one relay, and a full disk costs only time | `one_relay_carries_edits` is **broken** with four full disks. It holds with four relays dead or cut off. |
| 23: devices crash and are copied | Holds over 3,344 kills, with `--fragile --full --trim` on one machine. |
| 26: the lab finds nothing | No violation in any run. **Broken** in O, whose last fault had no lab load. |
| 27: no stall over 3 s | **Broken** in the shard move and the change of operator. It holds in every other fault of one relay. |

The longest stalls, in seconds:

| Fault | 5de863d and d7dbac4 (J, K, L) | d841e32 |
|---|---|---|
| One relay killed; without power; paused | 0.2; 0.9; 1.6 | 0.3; 1.2; 1.6 |
| One relay cut off; its sends lost; nothing reaches it; cut from its peers | 1.6; 1.2; 1.8; 1.3 | 1.7; 1.7; 2.2; 1.6 |
| An empty disk, just after a pause of three | 1.3 | 2.3, 2.1 |
| An old disk; damaged; slow; full | 0.2; 0.2; 0.9; 0.3 | 0.8, 0.3; 0.3; 0.9; 0.1 |
| Growing from one node to four | 0.2 | 2.1, 0.3 |
| Rolling restarts | up to 0.5 | up to 1.5 |
| Adding a node and draining the old one | 0.6 | **3.1**, 1.4 |
| A new operator | 1.4 | 2.9, **13.5** |
| A rotated key; a replaced machine | 0.3; 1.9 | 1.7; 0.5 |
| Two relays killed; paused | up to 1.1; 1.6 | up to 1.9, and 22.4 just after P's new operator; 2.0 |
| Three killed; paused | 0.3; 1.8 | 1.2; 2.3 |
| Ten kills in quick succession | 2.1 | 2.6, 3.7 |
| All five without power; killed | 4.1; 3.2 | 4.4; 3.6 |
| Two cut from their peers; one way | 1.0; 0.2 | 1.5; 0.3 |
| No majority anywhere, for 14 s | 13.7 | 14.7 |
| Clients with two relays; with one, for 14 s | 1.9; 16.1 | 3.0; 18.3 |
| Four killed; four disks full | 15.1; 21.6 | 18.4; 18.5 |

**The machines were slower.** Their hosts took 9 to 10% of the relays' processor time in O, P and Q, against 1.5% in J. During the shard move and the
change of operator the spare ran three or four nodes on one core, with none of it idle. In P's last fault two of the three live relays were on that core.

To tell the machines from the code, run J's programs played P's faults on like machines, with 9% taken. They stalled for 3.1 s in the shard move and 6.8 s
with the new operator, which caught up in 63 s against P's 44. So there is no sign that the code got worse. There is one sample of each.

**P's long stall was in seeing.** It began as the old operator left, and ended when the new node logged that it had recovered its votes, 13 s after its start.
A device may stay at a node that cannot serve its group yet. This is a guess from the times alone.

**With four disks full, few of the command line's edits get out.** No `board set` can be saved then, and in Q few were even seen. Run L passed on two or three edits for each viewer.
When only one relay was full, it now caught up in 0.9 s.

**The comparison run gave a wrong answer, on the older code.** Just as two relays were killed, a newcomer's `show` exited with 0 without five edits.
Their authors had been removed 2 to 21 s earlier, while the new operator was catching up. In J and K the removal came during the read, so the cause may differ
from the one that d7dbac4 mends. O and P play the same sequence and did not show it.

**N's witnesses did not start,** since the previous run's still held their ports. With no fault on record the checker took a stall of 9.3 s for one in calm, and failed the run.
The same record passes with the times at which the cuts were applied. Nothing shows independently that each cut held.

### On 87aa402, the final code

Two changes followed run P: a device leaves a busy node that passes nothing on, and a node is busy until it has recovered its groups.
Their author played the faults of P and Q again with the unchanged harness, and the auditor checked the records. Hosts took 11 and 12% of the relays' time.
Power loss, partitions, run O's faults and `--fragile` were not played on this code.

**Both runs fail.** No board, epoch or member list was wrong, no saved edit was lost, and the checker caught 28 of 28 forgeries. None of this is mended.

| Run | Faults | Command-line calls | Broken | What happened |
|---|---|---|---|---|
| R | As P | 10,800 | `editors_carry_on` | An editor stalled for 3.8 s when an operator was replaced, against 13.5 s. |
| | | | `nodes_recover`, `lab_finds_nothing` | The new operator had not caught up in 60 s, against 44 s. That outlasted the load, and the last fault was not played. |
| | | | `faults_cost_only_time` | A member's `board set` exited with 1. |
| S | As Q | 11,500 | `editors_carry_on` | An editor stalled for 3.6 s when a machine was replaced, against 0.5 s. That took 26 s, against 6. |

So promises 14, 16, 26 and 27 are broken, and the others that these runs cover hold. Other faults of one relay stalled editors for at most 2.6 s, in the shard move.

**The refusal is run I's case again.** An add was confirmed 0.1 s before the three relays that knew of it went down. The newcomer's `board set` then said
"cannot tell yet whether this device is in the group, so nothing was changed". That is true, but the command line promises exit code 3 and a kept edit.

**After four full disks, relays took 52 s to recover,** against 7 s in Q and 9 s in L. An editor stalled for 62 s, against 18.5, and an edit took 84 s to be seen.
No rule limits that. All five machines were nearly out of processor time, with 14 to 24% taken by their hosts. One sample cannot say whether they or the two changes are the cause.
Every live viewer did print new edits during that fault, as in L.

### On one quiet machine

Three runs each on 83c7c57, with 32 cores. None had a violation.

| | Longest stall, s | |
|---|---|---|
| `scripts/drill` | 0.8, 2.1, 0.7 | Valid. On a crowded machine it was 7.1, and void. |
| `workloads/faults.toml`, one fault at a time with a majority up | 2.6 in each, with trunks cut | **Void each time:** 1% of edits were made 167 to 334 ms late. |
| The same, in its mixed phase | 4.7, 4.2, 5.1 | |

### Changes to the tests since 0.2.0

| Change | As strict? |
|---|---|
| Every void run fails, a read in calm owes edits after 0.5 s, and three rules are new. | Stricter |
| A status with no epoch is read, and a link is tried only once it is revoked. | Yes. The old code was wrong. |
| The load lasts 280 s, not 270 (a3679d7). | No. Four runs had failed by outlasting it. The faults of J ended after 221 s, and those of P after 271. |
| A relay counts as lost if any machine with devices misses it. | Only if the checker's list of faults is compared with what was applied. It matched. |
| `peak` runs most readers of large groups at the lowest priority, and leaves its fault phases out of the top-level figures. | The verdict is. The generator has less to do on time. |

## The sixth

It listed 38 promises and checked 29. The list was renumbered from 24 on, so the sections above use the old numbers.

### Before the last fixes

These ran on one crowded machine, with a load average of 40 to 240. Network namespaces stood in for the ten machines, and kills for power losses.
Every run with the lab but a 30 s trial was void, as 1% of its edits were made 51 to 340 ms late, so their stalls say little.

| Commit | Faults | Found |
|---|---|---|
| fa81d8d | As R | **A removed device read a late edit.** |
| 576d243 | As A; then four of those | No wrong answer. At most 2.1 s of stall with one relay harmed. |
| b94f50d | Each list with `--trim --fragile`, seeds 21 and 22, without the lab | All 17 rules hold in both. |
| 4dda8a7 | As R, with two relays on each processor | No wrong answer. **A stall of 7.2 s** just after three relays had been paused, and the last fault outlasted the load. |
| dfc812b; 82d9d0b | The first list with `--trim`, seed 23; the second with `--fragile`, seed 24. No lab. | All 17 rules hold in both. |
| 93e05a0 | As Q for 205 s, with two relays on each processor | No wrong answer. After four full disks some editors saved nothing in the 9 s before the next fault. |
| 4dda8a7, d841e32 | Five faults around that one, twice on each in turn | That stall was 1.1 and 1.6 s, against 0.9 and 1.3 s. So the machine is the likely cause. d841e32 gave run R's exit code 1 again. |

**Relays that had missed two removals served the second removed device.** Two relays were down while a group removed several guests.
The three that knew went down, and the two came back. Members that knew were connected there, yet a guest got an edit made 2 s after its removal.
That could have been the documented exception for relays that have not heard, so it was scripted:

| Script | Leaks |
|---|---|
| One removal missed, and no member hands it over | 14 of 14. This is the exception. |
| One removal missed, and a member hands it over first | 0 of 28 |
| Three missed, and the edit is sent 2 s after the relays start | 1 of 176, and 30 of 168 with debug logs slowing everything |
| Two missed, and the edit is sent after 1.2 s | 2 of 4, 5 of 8, 8 of 8 |

The clue was that the guest always learnt of its removal about 2 s after the relays started, which is how long they withhold a removal from devices.
A relay asked a member for the next epoch only once it had released the one before. a98ac9c mends that, and `handed.py` keeps the last script.
A wrong guess on the way was that a relay failed to pass on what it had learnt before its trunks came up: 0 of 28.

**Power loss says less than it did.** The write-ahead log began to bypass the page cache, and the test machines' power loss keeps such writes whether or not they were synced.
So `syncs.py` makes one relay's syncs hang and fail, with `strace`, while an edit or a change needs that relay. Nothing was confirmed.

### On 484dfba, the final code

**The audit does not pass.** There were 12,000 core-seconds left for it, and the usual 38 cores would have used them up before one run had ended.
Earlier runs' records showed that a lab machine uses one core at the median and three at its peak. On two cores a rehearsal was void, so each got four, as did the command line's.
That made 22 cores for nine minutes. The relays' machines, the load and the limits were as before, and the records were checked afterwards.

| Run | Faults | Command-line calls | Verdict |
|---|---|---|---|
| T | As R | 10,400 | **Fails** `editors_carry_on`, `nodes_recover` and `lab_finds_nothing`, all in the change of operator. The other 16 rules hold, it is not void, and 28 of 28 forgeries are caught. |
| U | Five of A's twelve, in 105 s | 5,700 | **Incomplete.** No rule is broken in what was fetched. |

**Replacing an operator is still too slow.** The new node recovered its votes after 16 s and caught up after 64 s, where 60 are allowed. That outlasted the load, and the last fault was not played.
An editor stalled for 6.8 s, beginning 28 s in, and others for 3.2 to 4.0 s. The spare then ran four nodes of three relays on one core, with none of it idle and 20% taken by its host.
The labs were under 10 ms late in those seconds, so the stalls are the system's. The day's fixes for starved nodes did not cure this case. One sample cannot say whether they made it worse: it has been 13.5, 3.8 and now 6.8 s.
On one machine with two relays on each processor, the same step took 21 s and stalled an editor for 2.9 s. So that stand-in was too mild.

The shard move's stall fell from 2.6 to 1.1 s, though its two steps took 32 s against 20. No member's command exited with 1.

| Longest stall, s | R | T |
|---|---|---|
| One relay killed; paused | 0.7; 1.7 | 0.8; 1.9 |
| An empty disk; an old one | 1.5; 0.6 | 1.6; 0.9 |
| Rolling restarts, of five nodes and of eight | 0.5, 1.0 | 0.5, 1.7 |
| Growing from one node to four | 1.0 | 1.1 |
| Adding a node and draining the old one | 2.6 | 1.1 |
| A new operator | **3.8** | **6.8** |
| Two relays killed; paused | 1.9; 1.8 | 1.1; 2.1 |
| Three killed; paused | 0.7; 2.4 | 1.3; 2.0 |
| An empty disk with two stale relays; an old one | 1.9; 1.5 | 3.5; 2.3 |
| All five killed; rebooted | 3.6; 3.4 | 3.8; 3.7 |
| Ten kills in quick succession | 4.5 | 4.6 |

**U lacks a third of the lab's verdict.** Two labs reported 2 s after the load. The third had not after about 25 s, when the budget ended, and its files were lost with the machine.
A lab waits up to 30 s for whatever has yet to arrive, so **it may have been waiting for something that never came**. That is not known either way.
The auditor had left too little margin, and fetched a machine's records only once its run had ended. The search of the disks was lost for the same reason.

The witnesses found exactly the five faults. Two labs' longest stalls were 1.0 s for one relay's power loss, 1.6 s with one cut off, 1.8 s with no majority anywhere,
4.7 s with the devices at two relays, and 4.5 s for all five's power loss.

**On one machine** the same build then ran in ten network namespaces, with two relays on each processor and kills for power losses. Each was played once.
All 19 rules held in each, none was void, and 28 of 28 forgeries were caught. `stale.py`, `handed.py` and `syncs.py` hold too.

| Faults | Longest stall with one relay harmed | Other stalls |
|---|---|---|
| U's five, at its times | 1.6 s | No majority anywhere, 14.3 s; all five killed, 4.8 s. All three labs reported within 3 s, so U's late one is unexplained. |
| The second list, with `--fragile` and 5,896 kills of devices | 1.0 s; a replaced machine, 0.4 s | Four disks full, 16.1 s, with recovery in under 4 s; four relays killed, 15.9 s |
| A's twelve | 1.8 s | No majority anywhere, 14.7 s; devices with one relay, 16.8 s; all five killed, 4.3 s |

This stand-in did not show T's failure either, so it does not clear run S's stall with a replaced machine.
The first list was not played on this build with seed 0 or `--fragile`, nor were the repeated heals.

### Changes to the tests since fa81d8d

| Change | As strict? |
|---|---|
| The lab takes a removal to have ended by an add whose asker has no outcome yet (b3c3a62). | It excuses one more case, which the old check wrongly called a leak. It needs another member's word for the epoch, and four near misses must still fail. |
| The simulator's liar also swaps logs' names (62c93ba). | Stricter, but it redraws every seed. Its author reports that the old failing seed passes with the old draws too. |
| A newcomer's edit at stale relays must exit with 3 and go out (58c732c). | Stricter |
| The test that an editor asks for its mail late is deleted (550df2d). | The behaviour went with it. |
| The test with all five owners lagging forges their word, in place of rebooting them (b05905b). | Its limit falls from 15 to 3, and it requires a probe. It no longer plays a real reboot. The old one still passes on 484dfba, so no failure was hidden. |
| `long_history` grows the board with the edits, and reports means. | Another workload, so its figures cannot be set beside older ones. |
| All others | They only add cases or move helpers. |

Nobody but the auditor has checked its own changes: the `gather` step, the edit in `stale.py`, `handed.py` and `syncs.py`. No rule in `check.py` changed.

## The seventh

**All of it ran on one machine.** So it had no real power loss, no real network, and one disk for everyone.

### The checker's self-test depended on luck

CI failed with `StopIteration` in `doctor.py`. Each forgery searched the first team's real calls for one to spoil, and that run had no guest's read that owed an edit.
In the one-minute list such reads are rare, because a read owes nothing from a chain of wide faults.

| Option | Verdict |
|---|---|
| Skip a forgery that finds nothing | Looser |
| Keep one real record in the repository | No luck, but the checker would no longer be tried on what today's recorder writes. |
| Play one more calm visit after the load | Real calls, but on a slow machine any of them can time out. |
| Add an honest [scene](../audit/scene.py) to the real record, and spoil that | Chosen. The scene must itself break no rule. |

The searches had also proved that the run gave each rule something to judge. That is now required of all teams together.
The first scene had a lucky choice of its own: it overwrote any saved key, and in one of 9 old records that key had a single writer.
A second model compared old and new on one record, found the new as strict, and asked for two more forgeries. There are 33.
CI's audit then passed 16 times of 16, on 2 to 8 shared processors.

### A stand-in for slow machines

Run T failed where four nodes shared one slow core, and whole processors did not show that. [`rig.py`](../audit/rig.py) leaves each machine a share of one.
The shares were chosen on T's code, before any fix was tried in it. Each row is one run of the first list with `--trim --seed 1`.

| Share: relay, spare | Valid | Stall after three paused; ten kills, s | Longest with one relay harmed, s | The new operator caught up in |
|---|---|---|---|---|
| Run T itself | Yes | 2.0; 4.6 | 6.8 | 64 s |
| 0.30, 0.30 | No | 2.8; 56 | 32 | 47 s |
| 0.28, 0.28 | No | 13; 34 | 17 | 74 s |
| 0.25, 0.25 | No | 23; 25 | 16 | 39 s |
| 0.35, 0.22 | Yes | 2.8; 26 | 14 | 92 s |
| **0.45, 0.22** | Yes | 4.8; 15 | 4.9 | 58 s |

The void runs had two relays on a processor, and the lab shared its own. In all five the load had ended before the operator was replaced,
so that step was easier than in T, and **T's stall in that very step was not reproduced.** A list cut to 190 s passed at 0.30. At 0.25 it stalled an editor for 4.2 s, and a new node took over 60 s.

The wrong guess was one share for all: half the speed, less the host's fifth and the tunnel's part. Relays at that share carry the steady load, but take up to twelve times as long as T's to clear a backlog.
T's spent more of their time in the kernel than in their own code, so they probably had more left for bursts. The last row is the closest to T, and still harsher, so it is the default.
No run gave a wrong answer. These runs shared the host with a load of 50 to 170 on its other processors, which may have slowed the pinned ones too.

### Run U's late lab

Its cause is still unknown. The record allows this much.

| Candidate | Evidence |
|---|---|
| The relays were still repairing | No. All five had caught up 4 s before the load ended, and the other two labs' newcomers read their boards. |
| A cut had not healed | No. The relays' witnesses heard that machine again at each heal. |
| The machine was slow | Partly, at most. In run T it reported after 31 s against 16 and 20, with no violation, and one thread was busy for most of that. The same ratio in U gives 4 s, not 25. |
| The machine stalled or died | Possible. A witness records only a silence that ends. |
| It waited for something that never came | Possible. Three more replays on slow relays found no violation. Their labs were starved, so they are void, and all nine reported 20 to 22 s late. |

### Dropped epochs

[`away.py`](../audit/away.py) came with the feature. It found that the new guarantee said too much: with two relays in reach, a member lacked a removed writer's
long-saved edit, in 6 runs of 6, and exited with 3. The first guess was the test's own haste, since it stopped two relays 30 ms after the last edit. But the missing edit was another,
and the code from before the feature did the same: a fence counts only once a majority holds it. The guarantee now asks for three relays there, and the case follows it.

Its first runs were also hollow. Once relays counted dropped epochs, the case required some, and there were none after 208 epochs.
A command exits before it has looked up the key package of a member that has never rotated, so it makes no checkpoint. With all five rotated first, 192 were dropped.
That is now a known defect. The case rotates everyone, so **it does not cover a member that never rotated.** The command line's groups in `--drop-epochs` runs have such members, so only the lab's can drop any.

Once, `stale.py` and `syncs.py` had both not ended after 170 s, with five federations on one loopback. Their records were deleted by mistake, and a shared port is a guess. Each then held four times of four, in 58 to 72 s.

### Changes to the tests since 6038b8e

| Change | As strict? |
|---|---|
| `faults.toml` has six load processes, not two (2694bb3). | Yes. Two fell behind, and a void run proves nothing. The same seed now draws other teams. |
| Three backfill tests no longer race a download (7ecb321). | Yes, with the simulator's new test, which has the same sizes and bound, adds a limit of 500 ms, and led to two fixes. On real processes the bound on bytes is gone, and the large board waits on its link, not on the relay's budget. |
| Batches widen only if two relays ask (06b20eb). | The test of the cap on one liar's request is gone. It now requires that one relay changes nothing, which is stricter. |
| A rotation may cost a relay 3,500 bytes, not 2,500, before it is dropped. | **Looser.** Each carries a key package now. A new test bounds six years of them at 200 bytes each. |
| The refilled tree's commit is measured without that package. | Yes. The removal that it is compared with has none. |
| The simulator draws checkpoints, absences and two more lies. | More is checked, and nothing less, but every seed is dealt anew. The check that a member has every key is off in runs with copies or a liar. |
| A removed device must enter no epoch after it returns, in place of ending in the one in which another left (5af27e9). | Stricter. The old bound was wrong, since it may enter one more before it closes. |
| The simulator no longer bounds the epoch that a removal is dated to (ea54b25). | Looser than needed. The old bound is wrong with a liar, as devices now take the later of two dates. 160cbf3 restores it for all other runs. |
| All others | They add cases, move code or follow the new pong. |

### The results

**The audit did not pass** on fc84bf8. It fails on time, and found no wrong answer. These verdicts are model-labelled.
**Every run below was on one machine**, in the [rig](../audit/README.md#on-slow-processors), with kills for power losses. Each was played once.

| Commit | Run | Verdict | Longest stall with one relay harmed |
|---|---|---|---|
| fc84bf8 | The first list, with `--trim --seed 1` | **Fails.** The new operator took 103 s to catch up, against 60, so the last fault was not played. Four of the lab's devices were still catching up 30 s after the load. | **3.8 s**, against 3, in a rolling restart 4 s after three relays came back |
| 160cbf3 | The same | **Fails.** A node took 51 s to catch up after a drain, so most of the change of operator, and the last fault, came after the load. | 1.7 s |
| 36c5ec7 | The same | **Fails.** The last 10 s of the change of operator, and the last fault, came after the load. | 1.5 s |
| 160cbf3 | The second list, with `--fragile` | Passes. | 1.1 s |
| 160cbf3 | The twelve outages and cuts | **Fails**, on a stall of 3.3 s before the first of them, while the previous rig still slowed the same processors. It was not repeated. | 1.9 s in the twelve |
| 160cbf3 | Twenty heals; five outages and cuts with `--trim --drop-epochs` | **Both void**, since the devices had only six and five processors. They break no other rule. | 1.5 s |
| 160cbf3 | `stale.py`, `handed.py`, `syncs.py`, `away.py`, on loopback | All pass. | |

The last commit differs from 160cbf3 by one fix that frees disk space. Three runs cannot say whether that or chance made its run the worst.

On fc84bf8 `leaks.py` also reports 1,350 late edits at one removed device. That device had just been added again: it entered the add's epoch
90 ms before any other member did, and the check takes only another member's word. The lab's own check reports no leak. The check has not been changed.

The last runs on separate machines were on 484dfba. One failed, on a stall of 6.8 s and a catch-up of 64 s while an operator was replaced. The other, with real power loss, was incomplete.
**No later code has had a real power loss.** Only `syncs.py` shows that the log is synced.

These are all the runs of the first list at the rig's default shares.

| Commit | Stall in the rolling restarts, s | In the shard move | With a new operator | Slowest catch-up in the move, s | Of the new operator | Stall after ten kills |
|---|---|---|---|---|---|---|
| 484dfba, before the fixes | 0.7, 2.0 | **4.9** | After the load | 54 | 58 | 15 |
| 5b988de, built without link-time optimisation | Under 2.5 | Under 2.5 | After the load | 42 | Stopped early | 12 |
| 36c5ec7 | 0.5, 1.5 | 1.5 | 1.4, for 21 s of 31 | 41 for both steps | 28 | 3.9 |
| 160cbf3 | 0.5, 1.7 | 1.4 | 1.3, for 4 s of 29 | 51 | 26 | 6.3 |
| fc84bf8 | **3.8**, 1.7 | 1.6 | 3.0, for 24 s of 106 | 40 for both steps | **103** | 4.8 |

The run on 5b988de also stalled an editor for 4.5 s with an empty disk, just after a pause of three. The one on 484dfba did so for 3.1 s.

Stalls beside a starved node look shorter. But the host was quieter for the last three runs, and there was no time to replay the old code on it, so **the gain is not established by this rig.**
Catching up is no faster, and varies fourfold. On fc84bf8 one lab device was catching up for the last 42 s, and three more had begun again in the last 2 s. The lab found no board that differed.
No run had the load on for the whole change of operator, so T's failure is not cleared. The load was left at 280 s, since that is the test that failed.

**`status --wait` can answer too soon after a drain.** On 160cbf3 it exited with 0 at the gaining node about when that node first heard of the map, 0.7 s after the drained one did.
The node then restarted, and took 51 s to hold its shards. The audit's next check waited for it, but an operator who follows the guide might not.

**Two of the auditor's mistakes.** It started each rig while the one before was checking its record, with its slowing loops still running. So relays had almost no processor for the first 9 s of two loads.
That failed the twelve outside faults, with silences that nobody had applied, and gave the second list a stall of 3.0 s before its first fault. And two runs got too few processors for their devices.

**A false alarm that is left in.** `leaks.py` ends a removal only when another member has seen the next add. On fc84bf8 the device itself saw it first, at 248.37 s, got its backlog from 248.40 s,
and the others followed at 248.46 s. The add had been asked for at 247.77 s and committed in that epoch. Counting the device's own entry would mend this, but loosens a check, and nobody was free to review that.

A second model checked the new `doctor.py`. Nobody but the auditor has checked `rig.py`, `away.py` or the choice of ports. No rule in `check.py` changed.

## The audit of 0.4.0

This is model-labelled, by a model that wrote none of the release. Every run was on one shared machine.

**One wrong answer, on a2cb20d.** A phone was linked while two relays were down. Then only those two were up, and `device revoke` of the phone,
on the device that had made its code, exited after 2 s with 1 and "the user has no such device". The right answer is 3. The phone stayed in.
`revoke_device_with` judges the id by the device's own list, though no majority has confirmed that list. The audit still fails on this, whenever a run meets it.

**The audit was wrong about links.** Its first local run on a2cb20d failed, because one admin's removal ended a link that another had out, as removals now must.
Excusing such refusals would have hidden real ones. So guests are removed with `--keep-invites`, a link must still always work, and a new errand requires that a plain removal ends one.
A recovery that exits with 3 is now run again, as the manual says. Promises 40 to 42 are new, and their errands were in the second run, which found the wrong answer and nothing else.
Nobody but the auditor has checked these changes.

### Existing tests that changed, from 83570da to a2cb20d

They were read, not run.

| Change | As strict? |
|---|---|
| The browser's test that every truncation of an update changes nothing went with its replica. | **Lost.** The core's document tests have no such sweep. |
| The unit test of sealing with a shared ephemeral key is gone. | Its sealing half went with the feature. Opening such epochs now rests on stored fixtures. |
| Tests of two devices that revoke each other hold back lookups until both are revoked. | **Narrower.** They force the tie, and no longer play the natural race. The first links its devices earlier. |
| The founding test waits for the linked phone's account. | Narrower, and required, since a code must now be confirmed. |
| An unknown attachment is waited for, in three tests, where it was an error. | Required. A removed one must still fail. The test of an oversized edit's blob now downloads it with the board closed, which is narrower. |
| A large group fills its tree after onboarding, where it had to rest. | Required. The first removal now has an absolute bound. |
| The weekly rotation is read from the rotating device, not from another member. | Slightly looser. It adds a wrong device clock. |
| Two tests of a removed user's links keep the links. | Yes. Otherwise they would pass for the wrong reason. |
| Rejoins in the group's tests are committed by another member. | Follows the new rule for rejoins. |
| Both tabs get the recovery key, and late keys arrive with a lookup's answers. | Required, and as exact. |
| Three simulator tests no longer depend on a group's id. The native document's tests moved. | Yes. |
| All others | They add cases or follow new signatures. |

## Separate machines with delay, and the package

This is model-labelled. The auditor wrote none of the system. It read the changed tests, and the package's code once that had given a wrong answer.

No earlier audit had delay between relays or a member in a browser. Each run here had ten virtual machines, with two cores for each relay. The relays were 91 to 328 ms apart, as the five regions are, and lost 0.1% of their packets.
The devices were equally near to all five.

| Choice | Why |
|---|---|
| The package's members form two more groups, and answer in the command line's exit codes. | Every rule then applies unchanged, and the old groups keep their workload. |
| A fresh read closes the device and opens it again. | `synced` speaks only of the moment when the device connected. It also tests the device's store. |
| Writers stay connected. | Their waits are stalls that a user would feel, on devices that verify and decrypt everything. |
| Cuts that leave devices two relays or one now have the 3 s limit. | It is a target of this release, and the checker had only printed the figure. |

### The rehearsal

The twelve outside faults and both lists were played once, on main as it stood just after failover to a standby was built.

**A newcomer with the package was `synced` without up to 60% of the saved edits,** 23 times in two of the three runs, in Chromium and in Node.js. Command-line newcomers were right, and so was the same device once it was opened again.
A newcomer reads one relay's log after another, so its page gets merged updates with several authors and gaps. The package holds back an update that must wait, and retried it only when Yjs's list of missing clocks was met.
But for a gap that list names the clock before the update's own next item, which can be later than the one that is needed. Two updates then waited for each other for ever.
A random test of that one function left 125 of 3,000 boards stuck, and none when it retried at any advance of the missing author. It took an audit to find, since only faults spread one writer's edits over many logs.

| Also found | |
|---|---|
| A reader that closed the package and opened it again in a partition no longer had six saved edits that it had shown. | What a device has only read is stored once a second, and closing did not wait for that. |
| A removed device got three edits of the old epoch, made within 0.2 s after a cut healed. | The guarantees do not cover relays that are only just back. The checker still does not excuse it. |
| Editors stalled for 4.1 s when a relay lost its disk 3 s after a pause of three others, and for 4.2 s when a relay grew 4 s after ten quick kills. | The limit is 3 s. Those kills stalled one writer for 16.5 s, half of it after the last restart. |
| With two relays in reach editors stalled for 2.7 s. With one, an edit took 3.3 s to be seen. | |
| With four full disks, edits were not seen for 16 s. | |
| A copied editor could not save for 48 s with every relay up. | Its twin's rotations had probably used up the user's allowance of changes. |

### One change to the checker

`leaks.py` now ends a removal when any device, the removed one included, has reached the epoch in which its next add committed. That mends the seventh audit's false alarm.

### Existing tests that changed after 67a79d6

They were read, not run. Those not listed add cases, follow new signatures or are stricter.

| Change | As strict? |
|---|---|
| The differential test's oracle applies an early update again, in place of letting Yjs hold it. | Yes, and the old oracle was wrong. It now shares a trick with the package, so it is less independent. |
| Random users press Escape at the end. | Yes. It only ends an unfinished arrow. |
| Scripted simulations merge no gestures, and seeds do. | Yes. Scripts had one record for each edit before, too. |
| The simulator excuses edits that wait behind one which raced its author's removal, and a removed device that has had a later seat. | Each excuse is narrow, and the old check was wrong there. |
| A filled tree is judged by the mean of four groups. | Looser for one removal, whose size is left to chance. |
| A group's size over six years was judged by its yearly least. | Looser, so a bound on its peak was put back. |
| Under overload an origin may send 60 batches a second on average after 4 s, where it had to send under 40 after 1 s. | **Looser.** |
| A crowd had 600 ms to subscribe, not 400. | Looser, so 400 was put back. |
| A gateway that is short of time now keeps the owner in its own process, where it had to leave it. | The rule was reversed on purpose. No test bounds its viewers' wait. |
| Random users' values are not checked on a shape that two people deleted. | **Looser,** though the old check was wrong about Undo. |
| Two tests of real trunks went with their mechanisms: short turns under a flood, and reports of a lagging peer. | The simulator now checks the outcomes, but no test on real sockets does. |
| A revoked device that joins by a link is no longer taken out afterwards. | Stricter, since it must now get no seat at all. |
| Copies that rotate in turn first wait to be in one epoch. | Narrower. It no longer plays that race. |

## A removed reader at two relays that missed the removal

This is model-labelled. The auditor wrote none of the system.

A run on slow processors broke `removed_read_nothing` once, inside `empty_disk_decides`. Times are seconds after the removal was confirmed.

| Time | |
|---|---|
| -5.9 | Relays 3 and 4 are killed. They miss five epochs, among them the guest's add and its removal. |
| 0.04 | A writer starts `board set`. Its last call ended 0.3 s before the removal was confirmed. |
| 0.07 to 0.24 | Relays 0, 1 and 2 are killed. Relay 0 comes back empty, with 3 and 4. |
| 1.5 | The guest starts `board show`. |
| 2.4, 2.7 | The live viewer prints the edit, and it is saved. Nothing else in that group was answered earlier. |
| 4.8 | The guest is told that it is no member, so a member has handed the removal over. It has that edit, and no later one. |

**The rule was wrong.** Take away the other members, who may always be slow, and the writer, the guest and the three running relays see exactly what they would with no removal.
There the requirements say that edits continue. So "nothing sent after the removal" and "edits continue without a majority" cannot both hold.
The checker already knew that for a partition, of which this is one in time, and for the removed device's writes.

What can hold is that the two relays stop once a member has reached them. The record does not show when a member connects, so that was timed by script.
With five missed epochs, and a member that was a live viewer throughout, six edits sent 1 to 2 s after the relays started were all kept from the guest. `handed.py` now has the five epochs.
A member carries one epoch for each round trip, and the relay serves readers meanwhile. Showing it the newest certificate first could shorten that window, and could not close it.

| Option | |
|---|---|
| Excuse every read in such an outage, as for writes | Rejected. It would hide a relay that goes on serving for 12 s after it was told. |
| Excuse it only until any member's first answer, and only for an author that cannot be seen to know | Chosen. [The list](../audit/promises.md) has the exact wording. |

The doctor has 17 new forgeries, which each take one condition away, and requires the two excused cases to pass. The lab's devices get no such excuse.
[A review](reviewing-changed-tests.md) found that an author could still have learnt of the removal in a call that began before the confirmation. Any call that ends after the removal was asked for now counts as knowing, and an 18th forgery shows it.

### A relay that reboots alone

It now passes on no edits until one peer has reported. That narrows "edits continue without a majority", and the audit accepts it, since the other choice is a wrong answer.
The new `alone.py` shows that: before the change the removed guest read the edit, and after it the edit waits and then reaches only members.

## The audit of fbbb5a8

This is model-labelled. [The README](../audit/README.md#the-latest-result) has the verdicts. Nothing was played twice, and no rule was loosened after a result.
The causes below are read from the records and logs. None was confirmed by an experiment.

The audit before it, of 1d3264e, passed the twelve and the second list. The first list broke one rule: a viewer that was killed 0.6 s after it showed some edits no longer had them.
That did not recur. But the twelve passed then with a stall of 2.9 s and fail now with 3.1, so the 3 s limit has no slack, and one pass of it says little.

| Finding | What the record shows |
|---|---|
| A removed device got six edits. | The removal was asked for as a cut to one relay healed, and the first device was told 0.4 s later. A writer that learnt of it 0.3 s after that went on in the old epoch, and its edits reached the removed device. |
| Another got two. | The removal was asked for just before such a cut. The first device was told as it healed, and the edits were made 18 and 73 ms later. |
| Both | The devices had been left with one relay, which was cut off from the rest. That fits the exemption for a relay that is only just back, though the record does not say where each device was. The earlier rehearsal found the same, so expect it whenever a removal meets a heal. |
| 3.3 s in `rotate_key` | The node took 2.25 s from the new federation to its restart, and its peers refused its trunks throughout. The waits begin with that drain. Sending devices away before the peers change could remove it. |
| 4.5 s with one relay | Within the cut no edit took over 2.4 s. The slow ones were made in the two seconds around the heal, behind 14 s of unsaved edits. |
| 3.5 to 6.4 s in the heals | These begin at the start of a cut, 4 to 9 s after the last one healed, when devices have to fail over again. |
| 8.0 s "before any fault" in the heals | A fault of the checker. The first cut took over a second to reach every machine, so its expected wait was dated before it. It is not counted among the six. |
| Slow processors | Up to four nodes share the spare's 0.22 of a core. Recovery from `replace_operator` took 45 s, over 60 s and 28 s, and from single shard moves up to 20 s, so the list outlasts the load. |
| 4.0 and 4.1 s in `empty_disk` there | Those waits begin a second before the kill, 2 s after three paused relays came back. They belong to that backlog as much as to the lost disk. |

No run used the new excuse for a removed reader at two relays that missed the removal.
