# Recalls wait in line

## The problem

[An overload did not drain](what-a-burst-costs-its-cell.md#an-overload-still-does-not-drain). The code shows this loop:

1. An owner takes every edit at once, however late its peers are. It gives up a batch after 5 s, and later receipts are wasted.
2. A device cannot tell a queued batch from a lost one. After 2 s it recalls every unsettled record of the board, saved ones too.
3. A recall waited in no queue. It costs more than the edit did, since an edit is appended from memory, and a repeat is read from the store at all five owners.
4. Those reads make the next receipts late.

## What changed

- A board's recall waits while 1,024 repeated records of the last second lack their second receipt, or its class of the scheduler has no credit. One that is made again meanwhile adds nothing.
  In the simulator, 10,000 recalled records without receipts lead to fewer than 1,300 repeats.
- The store keeps the heads inside the chunks that it has just read, up to 16 MiB for each thread, so it hashes none twice. It compares the bytes, so nothing has to tell it of trims.

## What it gained

All runs are of `tenfold.toml` at `--scale 0.4`, where the calm is 2,500 edits a second. The two changes were not run apart, and the machine ran other work at a load of over 100.

With five nodes on two processors, neither build collapses. Each ran once, and saved 18,300 a second in the spike. Saved p99 was 262 ms before and 332 after, from 10 to 20 s after the spike.

On one processor both collapse. The builds ran side by side, on a processor each. The figures are edits saved a second.

| | Calm | Twice | Ten times | 0 to 5 s after | 5 to 10 | 10 to 20 | 20 to 25 | Saved p99 at twice, ms |
|---|---|---|---|---|---|---|---|---|
| Before | 2,550 | 4,871 | 5,211 | 3,067 | 1,151 | 840 | 1,723 | 537 |
| After | 2,294 | 4,103 | 7,213 | 2,198 | 2,752 | 4,322 | 3,410 | 3,785 |

**The backlog still does not drain in time.** No board was lost, but over 2,000 could not be read in time with either build.
The new build was also later before the spike, even in the calm. With one run on different processors, we do not know whether the change caused that.

| % of one main thread, 5 to 17 s after the spike | Before | After |
|---|---|---|
| Finding recalled records | 8.1 | 3.7 |
| Walking and hashing chunks | 7.5 | 3.5 |
| Checking peers' outlines | 25 | 21 |
| `LastSent` | No sample | No sample |

## Wrong guesses, and what is left

- We took hashing for the cost of a read. It was a fifth, and half is the search of the index, once for each entry of an outline. Chunks are still read again.
- We took recalls for the source of outlines, yet checking those hardly fell. `Origin::tick` also sends the outline of each batch that seems lost, and no window counts those. That is inferred, and is the next thing to count.
- Step 1 is the root, and is unchanged. Edits would have to wait at their origin while fewer than two peers keep up, so that no batch is dropped and pulled.
- Devices recall as often as before. Waiting longer at a busy relay would also delay every failover from one, and that was not tried.
- `LastSent` is not under the scheduler. It must reach peers before the epoch that removes the device, so a queue would have to be emptied before each epoch.
