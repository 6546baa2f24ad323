# Renewing snapshots, so that deleted content stays deleted

## The problem

Relays asked for a snapshot only after 5,000 records. Until then a guest read every record, with all that had been deleted, and a removed attachment stayed for good on a quiet board.

## Who decides

| Option | Against it |
|---|---|
| Relays ask for a snapshot of any board with old records | They would need a timer for every idle board, and would renew boards that have no deletions. |
| Edits tell relays that they delete | It gives relays something new about the content. |
| Writers keep account | Built. A row for each board says since when it has deletions that no confirmed snapshot covers. It is written when that changes, and not for each edit. |

The writer that deleted goes first, with the board closed too. Others wait twice as long, and any proposal starts the wait again. A removed attachment is a deletion like any other.

## Sharing

The intent for an add or a link is signed only after the renewal. Signing first would be quicker, but a sole writer's new editor would then be the one to confirm, and would read everything in order to do so.
The notice is marked urgent, so relays turn at once to writers that have the board closed. The wait for a confirmation was first 2 s. A confirmer 350 ms from its relay missed that in one of 900 seeds, and it is now 3 s.
In a few traced seeds the renewal added 0.5 s to an add for a sole writer, and 0.8 to 1.2 s with a second writer online.

Holding a link back opened a hole, found by reading: a removal that was asked for just after it would have been committed first, and the link would have outlived it. So a later removal ends the wait.

## The budget

The wait is the snapshot's size at 64 bytes a second, between 10 minutes and 6 hours, and then one to two times that. It doubles with each proposal that nobody confirms.
So timed renewals upload at most 64 bytes a second for a board of up to 1.4 MB. Relays copy that four times. Shares are outside the budget: each add or link on a board with new deletions costs one snapshot.

Two simulated hours, with three writers at three relays, of whom one overwrites a key. The bytes are those of all three devices, with their pings and witnesses.

| Board | Edits a minute | Snapshots, without and with renewals | Up, kB | Down, kB |
|---|---|---|---|---|
| 10 kB | 1 | 0, 10 | 695, 915 | 2,072, 2,935 |
| 10 kB | 60 | 1, 11 | 2,758, 2,928 | 11,760, 13,805 |
| 100 kB | 1 | 0, 4 | 720, 1,190 | 2,096, 4,452 |
| 100 kB | 60 | 1, 4 | 2,858, 3,216 | 12,254, 15,027 |
| 100 kB | 240 | 5, 5 | 10,007, 10,007 | 47,064, 47,064 |
| 1 MB | 1 | 0, 0 | 725, 725 | 2,103, 2,103 |
| 1 MB | 60 | 1, 1 | 3,818, 3,818 | 17,041, 17,041 |

A renewal here costs its size up, and six to nine times its size down, and the records since the last one are read up to three times more. The author fetches the old snapshot, and each relay's writer confirms, for which it fetches both.
That is 120 to 390 bytes a second down for a board that is being edited slowly. A busy board pays nothing more, since relays ask first. A megabyte's renewal comes after four hours, outside these runs.
Keeping the last snapshot on the device, and asking only one writer to confirm, would each about halve the downloads. Neither is built, and the cost at the peak has not been measured.

## What the seeds found

Each seed now ends by deleting a text and adding a member, whose store must never hold that text unless the add has waited its 3 s or a relay lies. At first about one seed in 200 failed.

- A relay passed over a confirmation in a turn whose budget of reads was spent, and then served the newcomer the records. Such notices now wait for the next turn.
- The confirmation of an older snapshot cleared the account, if its proposal had been read last. The row now names the proposal that covers it.
- The two causes in [the fold's entry](snapshots-as-folds.md) made confirmers late.
- A share gave up after two folds, which took only a second if confirmations displaced them. It now goes on trying for 3 s.

## A newcomer's wait

`long_history -- 300000`, run once for each commit, side by side, in the development profile on a heavily loaded machine. Each figure is the mean of ten newcomers, with the least and the most.

| Edits | At 9551f289, ms | Records read | With renewals, ms | Records read |
|---|---|---|---|---|
| 30,000 | 139 (66–225) | 3,198 | 30 (18–61) | 0 |
| 300,000 | 220 (131–327) | 3,420 | 86 (59–110) | 0 |

The clock starts once the add is committed, so it leaves out the renewal that the add has waited for.
