# A cell without a majority keeps a new device out of healthy groups

The pacing of seats brought it in, and no release has it. **Found by** a model tester, with the command line.

**How it shows.** Each relay has two nodes, and three relays lose the first. A user with 12 or 24 groups there signs in. In three of three runs, `recover`, `group list` and `group remove` then failed after 20 s for groups whose cell had all five relays. They said that a member must come online.
One `recover` that ran for 150 s did get in. On 0.8 the device was in all 27 healthy groups, and the removal took 0.1 s.

**Cause.** The device [seeks three seats at a time](../places-for-ballots.md), in the order of the groups' ids. A stuck one keeps its place for 5 s, and only a seat that comes in time adds a place. Each command begins that queue again.
A group with an open board goes first, but `board show` failed too.

**What else pacing costs.** A sign-in to 60 groups took 13 s where three relays needed 0.5 s for a write, and 39 s at 1.5 s. Release 0.8 took 5 and 15 s. These are single runs.

**Fix.** Each cell has places of its own, since pacing is there to spare a cell's owners.

**Not chosen.** Adding a place whenever one lapses would still take 15 s for 24 stuck groups, and would send more to owners that are merely late.

**Cost.** In a federation of many cells a device now seeks three seats in each at once, so a crowd of sign-ins relies more on the owners' queues. That is not measured.

**Test.** `a_cell_without_a_majority_holds_up_no_seat_in_another`, in `crates/sim/tests/membership/rushes.rs`.
