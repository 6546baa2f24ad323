# What an add waits for

## The problem

The slowest 1% of changes took [2.1 to 2.7 s](figures-of-0.6.md) in `peak-slice`, against 1.0 to 1.2 in release 0.5.0. We suspected a wait for a relay that was down.

The simulator's example `changes` plays five writers in five regions, who overwrite a key every 300 ms. An admin asks for a change when all is calm, 100 ms after a relay is killed or paused, while it is down, and after its return.
Every pair of the admin's region and the failed relay is played, with seeds 142000000 to 142000199. All figures are simulated ms, as median and worst. **None of this has been measured on real processes.**

| Before | Calm | Just failed | Down | Just back |
|---|---|---|---|---|
| Rotation | 350, 410 | 410, 1790 | 420, 670 | 350, 580 |
| Removal | 530, 600 | 1560, 2280 | 580, 810 | 570, 800 |
| Add | 1830, 2340 | 2960, 5060 | 2080, 3640 | 1990, 3140 |

So the guess was only half right. **An add is slow with no fault at all, if the board has new deletions,** because it waits for a [renewal](renewing-snapshots.md), which 0.5.0 did not make.
A removal just after a failure waits until the relay is out of touch. The rules on removal need that, and it stays.

## The needless waits

1. **The snapshot's third receipt.** A notice leaves once three relays have the blob, but relays hold third receipts until the next write, for up to a second. On a quiet board the proposal came after 1.3 s, and now comes within 0.6. Receipts for chunks no longer wait. That costs one socket write for each batch of a device's chunks, and edits pay nothing.
2. **Random witnesses.** The author, the confirmer and then the author again each need a majority's word. Each asked two random peers, which could be the farthest, or the one that had just failed, at a cost of 2.5 s. A *quick round* asks all five and ends with the first three, for two more signatures.
   The own relay can choose those three, so a quick round puts off no planned round. A routine round that is under way gives way to it once, and is made up for.
3. **Two snapshots for one add.** A fold that began during a sync covered only what that sync had confirmed. If the add needed more, it made a second snapshot. A fold for an add now waits for witnesses of all that had been read.
4. **The lookup.** A relay passed it to its two nearest peers even if one had been silent for a second, and the device asked again only after another. A peer that has missed two heartbeats now comes last.

| Add, board open | Calm | Just failed | Down | Just back |
|---|---|---|---|---|
| None | 1830, 2340 | 2960, 5060 | 2080, 3640 | 1990, 3140 |
| 1 alone | 1730, 2050 | 2950, 4910 | 1970, 3380 | 1900, 2980 |
| 2 alone | 1680, 2100 | 2000, 5030 | 2030, 3400 | 1930, 3210 |
| 3 alone | 1850, 2340 | 2960, 4730 | 2080, 3640 | 1990, 3130 |
| 1 and 2 | 1580, 1770 | 1980, 4710 | 1860, 3200 | 1750, 3110 |
| 1 to 3 | 1580, 1770 | 1980, 4260 | 1860, 3200 | 1750, 3090 |
| **All** | 1580, 1770 | 1810, 4260 | 1860, 3200 | 1750, 3090 |

| Add, board closed | Calm | Just failed | Down | Just back |
|---|---|---|---|---|
| None | 2060, 2590 | 3580, 5470 | 2340, 4100 | 2440, 6240 |
| 1 alone | 1980, 2380 | 3500, 5410 | 2220, 3800 | 2280, 4690 |
| 2 alone | 1920, 2420 | 3490, 5600 | 2230, 3880 | 2300, 5350 |
| 3 alone | 2070, 2590 | 4960, 7020 | 2330, 4010 | 2390, 3900 |
| 1 and 2 | 1830, 2120 | 3110, 5000 | 2060, 3660 | 2040, 4810 |
| **All**, and 1 to 3 | 1830, 2090 | 2850, 4390 | 2130, 3660 | 2160, 3830 |

The third alone is a loss just after a failure, probably because its further round can ask the failed relay. The fourth was not run alone.
The quicker proposal brought out [a leak](bugs/a-proposal-outlives-its-confirmer.md) that the late receipt had hidden from its script.

## What is left

An add is still six steps between regions in a row: witnesses, the upload, the confirmation with its own witnesses, witnesses of the notices, the lookup and the commit. The worst cases are admins whose own relay has failed, for whom each step also crosses to another region.

| Not built | Gain | Why not |
|---|---|---|
| Look the user up during the renewal | About 0.2 s | A committer takes an admin's word that its lookup is fresh. An earlier one would give a device that is being revoked more time to get a Welcome. |
| Upload while the first witnesses are asked | About 0.2 s | A fold would have to be withdrawn if they disagree. |
| Keep the last snapshot on the device | One round trip to the relay | It matters only at a far relay. |

**The changes of 20 to 56 s on [separate machines](a-tenth-of-the-peak-on-0.6.md) did not come up,** and are not traced. Those reports also have changes of 36, 55 and 79 s in calm phases, so a failure is not needed for them. A renewal holds an add for about 10 s at most.

A second search, at about 8f113b09, did not find them either. `companies` had shown one change of 42.7 s with no fault at c82da240. One of its two companies alone, with that seed, took 3.6 s at most in one void run on a loaded machine.
In 645 simulated bursts of 15 changes among 15 writers, with random delays of up to a second, adds took up to 10.3 s and other changes up to 3.5 s.
[A waiting change that hopped between relays](bugs/waiting-change-hops-relays.md) was fixed in between, but nothing shows that it was the cause.
