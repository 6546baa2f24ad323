# A first look at a roster

In release 0.5 a first `members()` of 2,000 members took 1.6 s in the npm package, and every keystroke waited behind it.
We took that for the cost of loading the group's MLS tree. A profile in Node.js, under a load of 65 on 32 cores, showed otherwise:

| Part | Time |
|---|---|
| Following the epochs since the state was stored, mostly making the device's own commits again | 3,266 ms |
| Reading those epochs | 29 ms |
| Decoding the state, of which the tree took 17 ms | 33 ms |
| Making JavaScript objects, of which writing ids as text took 32 ms | 58 ms |

The state was [written every eighth epoch](idle-groups-on-devices.md). A group that fell quiet in between paid for up to seven at every load, for good.

## What changed

| Change | Its gain in that profile |
|---|---|
| A state is written after each epoch. One of 256 seats or more still waits for a lull, or for the client to close. This deleted the count of eight. | 3,295 ms |
| Ids become text in one call, and not a formatted write for each byte. | Up to 32 ms |
| The tree stays packed until an epoch needs it. An open board in a quiet group now holds only its bytes. | 17 ms |

It costs one write of the state for each burst of epochs, which in a large group is megabytes. A device that is killed before a lull still follows those epochs once more.
A separate row with the list of members would have made `members()` quick too, but opening a board and the first change would still have paid.

## Results

`web/scripts/bench rosters` ran once, under a load of 200 to 350, so these are upper bounds. Node.js met the worst of that load.

| What | Target | Chromium 156 | Node.js 20 |
|---|---|---|---|
| A first `members()` of 2,000, five times | 50 ms | 48 ms (34 to 60) | 169 ms (59 to 216) |
| A removal from those | 0.5 s | 1.1 s (1.0 to 1.3) | 5.0 s (3.1 to 8.6) |
| The slowest keystroke beside `members()` of 50 groups of 20, of three or four | 50 ms | 49 ms | 213 ms |
| The same beside a removal from each of those | 50 ms | 796 ms | 2,828 ms |

## What is left

- In a tree that only its founder has committed to, a removal seals a secret to nearly every seat. That was 85% of the commit's time, and almost half of it went on public keys of ephemeral secrets. It is one call into mls-rs, so a keystroke waits for it unless it moves to another thread.
- One turn builds the commits of all the groups that are prompted.
- The package still reads every group's stored state at its start. About 30 places load a state without waiting, and some take its absence to mean that the device never had a seat. Each would have to learn to wait, and we did not build that.
