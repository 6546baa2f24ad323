# Following an epoch

## The problem

[A burst](what-a-burst-costs-its-cell.md) of 300 changes among 2,000 devices costs each device 110 ms, of which 61% is following epochs. The aim for a viewer is 0.6 ms an epoch.
This entry is about what can be had with no change to a format, to a check or to mls-rs. **That is about a fifth of a lone epoch, and nothing that we could measure of a burst.**

`cargo bench -p tessellate-group -- following` plays epochs one after another. Its tree is blank, and every device has named its rules, so the roster also remembers two intents for each device.
A viewer runs the same code as a writer, so "member" stands for both. The key update is the committer's own.

## Where the time goes

These are shares of `perf`'s samples, over adds, removals and key updates among 2,000. Each column has 350 to 770 samples, so a share is good to a few points.

| % | Member before | Member after | Relay before |
|---|---|---|---|
| In mls-rs, with the copy of the commit that we gave it | 46 | 60 | 36 |
| Our copy of the tree, and dropping it | 0 | 0 | 22 |
| Deciding the intents, with copying the roster | 20 | 11 | 13 |
| Dropping the old roster | 7 | Under 3 | 3 |
| Encoding the roster | 13 | 8 | 7 |
| Hashing the roster, the body and any Welcome | 6 | 10 | 6 |

## What changed

Each row has the changes above it too. The figures are millions of instructions among 2,000, as the median of five epochs under callgrind.
They leave out SHA-256, which callgrind runs without the processor's instructions for it, and which no change touches.

| | Member: add | Removal | Key update | Relay: add | Removal | Key update |
|---|---|---|---|---|---|---|
| Before | 17.3 | 20.7 | 20.3 | 26.4 | 27.3 | 26.9 |
| 1. The roster's later parts are encoded by reference. | 15.6 | 19.5 | 19.1 | 24.8 | 26.1 | 25.7 |
| 2. An epoch that keeps the group's rules looks up no device's. | 14.5 | 18.5 | 18.1 | 24.7 | 25.1 | 24.6 |
| 3. Copies of a roster share its maps in runs of 64. | 12.3 | 16.6 | 16.5 | 21.4 | 23.3 | 23.0 |
| 4. mls-rs gets the decoded commit, and not a copy. | 13.5 | 16.2 | 16.0 | 21.4 | 22.8 | 22.6 |

1. serde's `into` copied them once to measure and once to write.
2. The newest rules that an epoch may name are never older than the group's, so the answer was known.
3. An epoch copies only the runs that it changes. It still works on a copy, so a failed one changes nothing.
4. An add has no ciphertexts to copy. We did not find why a member's add rose in this row.

The times are in ms, each the range of several runs' fastest epochs, on a machine with a load of 120 to 190. Those among 2,000 are three runs in turn, and those among 10,000 five runs side by side.
Three earlier pairs among 2,000, at a higher load, spread from 3 to 44 ms.

| | Add, before | After | Removal, before | After | Key update, before | After |
|---|---|---|---|---|---|---|
| A member among 2,000 | 3.9 to 4.6 | 3.2 to 3.5 | 4.9 to 6.4 | 4.2 to 5.2 | 5.9 to 6.7 | 4.1 to 4.9 |
| A relay | 6.1 to 6.8 | 5.2 to 6.0 | 5.7 to 6.6 | 5.3 to 6.0 | 6.3 to 7.6 | 5.1 to 5.5 |
| A member among 10,000 | 26 to 32 | 21 to 25 | 27 to 34 | 24 to 38 | 26 to 48 | 22 to 32 |
| A relay | 34 to 43 | 32 to 40 | 31 to 38 | 29 to 37 | 30 to 48 | 26 to 48 |

One epoch of 300 changes among 2,000 took a member 22 to 36 ms before and 22 to 28 after, in five runs each, which is within the noise. A group of three takes what it did. No load test was run.

## What stands in the way

| Cost | Why it stays |
|---|---|
| mls-rs copies the tree twice for each commit, and drops two. That is about 45% of a member's lone epoch. | One copy is its draft (`filtering.rs`), and one is the prior state that it reports (`message_processor.rs`). No option turns either off. |
| A relay copies the tree a third time. | It must keep the old state until the epoch is chosen. mls-rs changes a group in place, and cannot be given its prior state back. |
| The whole roster is encoded and hashed. | The header names that hash, and the roster begins with fields that every epoch changes. A tree of hashes over the runs would need new rules. |
| Signatures are about a third of a burst. | They are checked in one batch already. |

Our own code is now under two fifths of a lone epoch, so even with none of it a member would need over 2 ms among 2,000. The aim of 0.6 takes [slices](viewers-follow-slices.md), or a follower of our own.

## Options that were not built

| Option | Why not |
|---|---|
| mls-rs without `tree_index` | Copying and dropping its index is about a tenth of a member's epoch. But the index is in the stored state, and without it each add reads every leaf. |
| Scan the leaves for a lone lookup, in place of building a table | The table is 3%, and scans would keep part of that. |
| Fewer copies when a member is saved | Ours are three plain copies of 1.1 MB, in a save of about 3 ms. |
