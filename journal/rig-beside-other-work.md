# The rig on 0.5.0, beside other work

These runs were played while compilers kept the machine's other 16 processors busy. The lab fell behind in each, so **all are void for time**. Their other rules still count. Each was played once.

| Commit | Run | Besides time |
|---|---|---|
| 56be720 | The heals | A removed device read at least 7 edits. |
| b09d033 | The heals, starved and at full speed | No leak in either. |
| b09d033 | `--trim --seed 301` | One node never became level after a drain, so `status --wait` failed at it and its four peers. |
| b09d033 | `--more --fragile --seed 302`, starved and at full speed | Every other rule holds. |
| 1cdb592 | The heals | No leak. |
| 1cdb592 | `--trim --seed 301` | It got past the drain. After the last fault, [two starved nodes did not become level](bugs/starved-node-never-level.md), and the machines gave up waiting for each other. |

Waits that were the same at both speeds came from the product's own timers, and each could then be scripted:

- An editor stalled for 8.2 to 8.5 s in every fault that left two relays. Its removal had been asked for, and relays suspended it although nothing could commit.
- [Each further cut](bugs/a-second-cut-stalls-editors.md) made editors wait longer.
- [Four full disks](bugs/four-full-disks-hide-edits.md) hid edits for as long as they were full.

The last two had been called fixed, or nearly so, on scripts that played one fault in a fresh world. Both need what a device remembers from the fault before.

At 1cdb592, with those three fixed, editors that were left with two relays stalled for 2.9 to 5.3 s, where b09d033 had 5.5 to 14.8. The machine was also quieter, so that proves little.
With one relay, edits took 2.2 to 4.3 s to be seen in four cuts, and 10 s in the two others. Those two are untraced.

## With the machine to itself

Our blame of the compilers was partly wrong. With nothing else running, `--trim --seed 1` at 1cdb592 was still void: 1% of edits were 86 to 107 ms late. Three labs take three cores each while their devices catch up, and the devices had ten in all.
That run also ended at `grow_relay`, because [four peers never got level](bugs/starved-node-never-level.md).

With 20 processors for the devices, seed 301 at a956a4a was valid even beside the tests, and every node got level, the slowest in 42.8 s. The [audit](../audit/README.md#the-latest-result) has the verdicts.
The heals' waits there are longer than those of 0.4.0 on this rig, 13.6 s against 5.8. We did not play both releases in turn, and did not trace them, so a fix of 0.5.0 may be the cause.

The second list kept every rule at a956a4a. Yet four full disks kept an edit unseen for 40.6 s, against 33 s in a run of 0.4.0 with another seed. So [that fix](bugs/four-full-disks-hide-edits.md) holds in the simulator and not under this load. We did not trace it.
