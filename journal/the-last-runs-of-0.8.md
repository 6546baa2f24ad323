# The last runs of 0.8

## The questions

[The last whole run](the-whole-peak-on-0.8.md) showed devices that never settled after a relay's death, and a calm tail that a few slow nodes set. Both need machines whose hosts stall them, with every node near its limit. One machine has too few cores for that beside its devices.

1. Do the changes to moves and to late nodes end that? Machines differ so much that only the same ones can compare two builds, so an eighth plays both in turn.
2. At what load does the tail break, and does it recover? An eighth has the same load on each node as the whole, so it plays [a rising load](the-last-runs-of-0.8/limit.toml).
3. What are the figures at full size? Only the whole has 32 cells and the teams of 2,000, and it is played once, last.
