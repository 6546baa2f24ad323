# A remover's edit leaks as its device leaves the small side of a split

The fix for removers' waits brought it in, and no release has it. **Found by** a model tester, in a recorded load and then with the npm package.

**How it shows.** Each relay has two nodes. Two near relays are split from three far ones, and devices can reach all five. An admin removes a member within 0.6 s of the split, and edits.
The device moves to the large side and sends that edit under the old key, 2 to 3 s before the removal ends. It never says that it is cut off.

| Setup | Removed users who read the edit |
|---|---|
| 0.9 | 9 of 56, all after the move |
| 0.8 | 1 of 48, before the move |
| 0.9 without the split | 0 of 12 |
| 0.9 with one node for each relay | 0 of 30 |

**Cause.** Both near relays deny the roll call. `Silence::review` ignores that while the device's relay has no majority, but keeps the denials. So they begin to count once it has one again, by a move or because the split ends.
Release 0.8 judged each denial when it came. Only relays with several nodes are named in a denial.

**Fix.** The calls so far are forgotten when the device's relay goes from no majority to one, by a move or by the split's end. The time limits still count from the first call.

**Test.** `nor_do_they_as_the_remover_leaves_the_small_side_of_a_split`, in `crates/sim/tests/edits/own_removals.rs`. Without the fix it fails for a removal 400 ms after the split.
