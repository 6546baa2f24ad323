# What 0.6 costs an edit

The work for 0.6.0 put 106 commits on top of [the baseline](figures-of-0.5.md), and we wanted to know whether edits pay for them.
**We found no cost to an edit that three noisy runs can show. But the slowest changes of a group took about twice as long in every run, and we have not traced why.**

## Method

*Old* is commit 546984e0 and *new* is fbae8f43. The lab's code and the workload are the same in both. They ran in turn, old first, three times each with no warm-up and a random seed for each run, on a quiet machine with 32 cores (AMD EPYC, virtual).

```sh
cargo build --release --locked -p tessellate -p tessellate-lab
target/release/tessellate-lab run workloads/peak-slice.toml --time-scale 0.4 --seed SEED --report r.json
```

Nothing else ran in the machine, but **its host was busy**: its processors waited for the host's for 145 to 448 s in a run, beside about 2,300 s of work.
That is probably why the old commit is slower here than in its own entry, where it had seen of 20, saved of 31 to 34 and 279 to 314 µs. Compare these columns only with each other.

## Every run

No run had a violation or was void, and each saved 12,500 to 12,570 edits a second. Waits are in ms, and are the excess at p99 unless the row says otherwise. Each cell lists its runs in order.

| | Old | New |
|---|---|---|
| Seeds | 88017906, 88009995, 88016710 | 88022567, 88022953, 88008407 |
| Waiting for the host's processors, s | 441, 448, 145 | 418, 365, 196 |
| The lab's lag in making edits | 4.0, 4.4, 2.8 | 5.0, 3.4, 2.9 |
| **The calm phase** | | |
| Seen | 29.2, 28.0, 22.4 | 30.7, 25.6, 23.0 |
| Seen, the median | 9.5, 9.0, 8.3 | 11.3, 8.8, 8.5 |
| Seen, gross | 34.6, 33.8, 26.8 | 36.4, 30.5, 27.5 |
| Saved | 53.0, 63.7, 60.9 | 63.7, 87.0, 43.3 |
| `commit_ms`, the whole wait at p99 | 1044, 1024, 1262 | **2867, 2441, 2130** |
| The same, the median | 807, 770, 741 | 827, 827, 774 |
| The same, samples | 244, 232, 245 | 248, 246, 258 |
| Relay CPU, µs an edit | 404, 386, 385 | 412, 401, 378 |
| Relays' memory, MiB | 3064, 2932, 3322 | 2932, 3027, 2556 |
| Bytes an edit to devices | 1798, 1845, 1811 | 1830, 1832, 1786 |
| Bytes an edit from devices | 328, 335, 332 | 339, 355, 338 |
| Bytes an edit on trunks | 1826, 1821, 1859 | 1811, 1967, 1770 |
| Bytes an edit to disks | 6044, 5864, 5859 | 5785, 6910, 5640 |
| Socket writes an edit | 6.46, 6.48, 6.49 | 6.47, 6.47, 6.41 |
| Signatures an edit | 0.29, 0.29, 0.30 | 0.29, 0.29, 0.30 |
| **After the kill** | | |
| Seen in 4 s | 700, 358, 516 | 504, 414, 467 |
| Seen in 10 s | 528, 203, 283 | 281, 213, 241 |
| The longest stall in 10 s | 1320, 1194, 1264 | 1010, 1032, 1174 |
| **The 10 s after the relay returns** | | |
| Seen | 119, 151, 117 | 171, 130, 109 |
| `commit_ms`, the whole wait at p99 | 1360, 1409, 1303 | **3506**, 1409, **2441** |

## What they say

- Seen, CPU, memory, and bytes to devices and on trunks have ranges that overlap. So does seen after the kill. CPU's median is 4% higher, but inside the old range, so a cost of a few percent is neither shown nor ruled out.
- Saved is too noisy to judge. The new commit has both the best run and the worst. That worst run, at 87, also wrote the most to trunks and disks.
- Devices send a little more in every run: 338 to 355 bytes an edit against 328 to 335.
- The stall after the kill is shorter in every run, but the ranges are only 20 ms apart, so we claim no gain.
- **The tail of `commit_ms` is worse: 2.1 to 2.9 s against 1.0 to 1.3.** The median is only 20 to 60 ms higher, run for run. Of about 250 samples, p99 is about the third slowest.
  A sample belongs to the phase in which it began, and the kill strikes as the calm phase ends, so these may be changes that the kill caught under way. That is a guess.
  Two of the three new runs also have a longer tail after the relay returns. A run without the fault would tell a slower calm path from a slower recovery.

We did not measure `workday`, four nodes a relay, a silent relay, or any commit by itself.
