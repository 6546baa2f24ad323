# Faults after the fixes of 0.9

A model tester ran a recorded load of full devices against real nodes, with splits, offboarding, detaching and deleted accounts left in. The devices were built from commit 7aa6341c, and the nodes from slightly earlier code. Each run had 70 to 110 s of faults.

| Run | Faults | Edits | Changes | What the checker called broken |
|---|---|---|---|---|
| 1 | 13, with splits | 5,009 | 267 | A newcomer got text that was deleted on the small side, which is known. A deletion was refused. |
| 2, two nodes for each relay | 20, with three relays down | 3,463 | 213 | Nothing |
| 3 | 22, with wiped and restored disks | 6,716 | 435 | A deleted user's devices kept their seats for a time. |
| 4, nodes of 0.8 | 19, with splits | 3,151 | 199 | Nothing |
| 5, two nodes for each relay | 15, mostly of the network | 5,818 | 444 | A removed device read on the small side, which is known. |
| 6 | 41, none of the network | 4,933 | 419 | A deletion was refused. |
| 7 | 10 splits that spared devices | 3,964 | 327 | Nothing |

No saved edit was lost. Both refused deletions were right, since their devices had stopped before the account ended. The kept seats were in a deleted group, which relays [reach later](../docs/membership.md#deleting-an-account). So those three lines are the checker's.
None of 0.8's failures with offboarding, detaching or deleted accounts came back.

## What scripts found

- [A remover's edit leaks as its device leaves the small side](bugs/old-denials-end-a-removers-wait.md). Run 5 had a case that the checker excused, because a split was near.
- [A device that returns during a split calls itself cut off at once](bugs/old-misses-pass-for-a-lost-majority.md).
- [A cell without a majority keeps a new device out of healthy groups](bugs/stuck-seats-hold-up-a-sign-in.md).
- [Changes take longer beside three slow disks than beside five](bugs/changes-crawl-beside-three-slow-disks.md).

## What held

All 140 edits were saved in 14 mixes of dead, frozen, full, hung and slow relays. None of the 45 removers among them who had a majority leaked.
All 120 sign-ins ended within 6.5 s, 24 at a time, although in four of five rounds a node of their relay was killed or frozen.
A removal ended in 8 s behind an add or a revocation that waited for a cell without a majority.

## A lead

Devices came online during a split, with the large side 760 ms away by round trip. Most of their removals had not ended when the script was stopped after 100 s or more, on 0.9 and on 0.8. At 500 ms, all ended within 12 s. Nobody has traced that, or ruled out the script.
