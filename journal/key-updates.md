# Key updates carry over between epochs

## Problem

An MLS Update proposal is signed for one epoch. In a burst the committer starts the next commit as soon as the last one
is chosen, so a distant device's proposal is stale on arrival, every time. `update-proposals/` confirms that mls-rs
refuses a stale one.

## Options

**Remake the proposal for each epoch**, with the committer pausing so that remade ones can arrive. Built in
`update-proposals/` (`cargo run --release` there).

**Carry the leaf over.** The leaf inside an Update is signed for a group and a leaf index, but not for an epoch. The
intent holds only that leaf, and every party hands it to mls-rs as a local proposal. mls-rs drops the new private key
when the epoch ends, so the owner keeps a 32-byte seed and proposes again from it just before processing the commit.

**Remove and add again.** Not built: each updater would join afresh, which takes 51 ms and a 657 KB Welcome at 2,000 members.

## Figures

Real MLS on one core of a busy machine; 100 adds, 100 removals and 100 updates in one epoch (one of each for 3 members).

| Members | Design | To each member | Build | Process |
|---|---|---|---|---|
| 3 | Remade | 1.2 KB | 0.6 ms | 0.4 ms |
| 300 | Remade | 85 KB | 62 ms | 30 ms |
| 300 | Carried over | 123 KB | 46–68 ms | 45–69 ms |
| 2,000 | Remade | 224 KB | 175 ms | 25 ms |
| 2,000 | Carried over | 262 KB | 146–149 ms | 58–79 ms |

The remade rows are bare MLS. The others are the product, and include signed intents for the adds and removals,
credentials and the roster, which either design would need. So these show the same order of cost, and no winner.

What separates them is waiting. This is a model, not a run: a committer in Washington, devices in five regions, 120 ms
to build, and a third of the changes being updates. Times are from asking to seeing the outcome.

| Load | Design | Epochs | Proposals remade | Slowest update | Slowest add or removal |
|---|---|---|---|---|---|
| 300 in 1 s | Carried over | 6 | 0 | 745 ms | 746 ms |
| | Remade, no pause | 11 | 669 | 3,624 ms | 746 ms |
| | Remade, 240 ms pause | 4 | 76 | 951 ms | 984 ms |
| 300 a second for 10 s | Carried over | 41 | 0 | 749 ms | 750 ms |
| | Remade, no pause | 46 | 24,318 | 12,654 ms | 750 ms |
| | Remade, 240 ms pause | 22 | 752 | 989 ms | 990 ms |

## Decision

Carry over. Without a pause, remade updates starve for as long as the load lasts. With one, every removal waits a third
longer, the pause must suit the slowest device, and that device must stay online. An update that carries over is an
intent like any other, so neither consensus nor the device has a special case for it.

The pause does have one merit: fewer epochs, which matters when each costs 165 KB. Any committer can still choose it.

The price is that commits are not interoperable MLS, and that an Update's leaf signature is checked by our own code, since
mls-rs has no call to check one alone.
