# Shredding in a browser

## Problem

Chromium kept [parts of a cleared board](bugs/cleared-board-stays-on-disk.md) in its files once a site had stored more than a few megabytes. It compacts only the range of a database that has been deleted.
A store that [takes a key](encrypting-a-store.md) has the same trouble with all of its old rows.

## Options

Only the last was built. What is said of the others is reasoning, and was not measured.

| Option | Verdict |
|---|---|
| Encrypt each board under its own key, kept in a `Blob`, which Chromium stores as a file and really deletes | Clearing would be quick at any size. But one lost file would cost a board with its unsent edits, beyond `salvage()`. Every row would pay for AES in WebAssembly, and what earlier releases wrote would stay. |
| The same with the keys in the origin's private file system | It shares no transaction with IndexedDB, so a power cut could keep the rows and lose their key. |
| Keep the whole store in such files, and write over them | A frozen tab keeps its exclusive handle, so no other tab could ever take over from it. |
| A database for each board | A turn's writes would no longer be atomic. |
| **Copy the live rows to a new database, and delete the old** | It takes time and room in proportion to the store, as in Node.js. It adds nothing that can be lost, and covers all that was ever deleted. |

## Design

The rows go to a spare database and then back, which doubles the work. In return a store at rest always has its own name, so an app that deletes that database still erases the device, and an older release still finds it and refuses it.
One row in the spare database says which of the two is in use, so a crash at any point leaves one whole store. Commits go to both between the steps of a copy, and wait for one step at most.

A deletion waits for every open connection, and every later `open` waits behind it. A frozen tab could so keep all others out. Every connection therefore holds a shared lock, and the change of databases takes that lock alone or gives up after 5 s.
It first queued for the lock, and a sign-out at that moment hung in about one run of 25. When a request leaves the queue, Chromium does not grant the shared ones behind it while any holder remains. The lock is now tried again and again, and never queued for.
A second lock, which is never stolen, covers the whole shredding. Without it, a host that thawed could delete a database that its successor had moved into.

## The files of large values

With the copy in place, a cleared attachment was still in one file, and a store that had taken a key left 16. Chromium keeps a deleted value's file while any object that was read from it is alive.
In Chromium 156, after a worker had read and deleted a `Blob`:

| What the worker did then | The file went after |
|---|---|
| Nothing | Not within 36 s |
| `gc()`, which pages do not have | 2.0 s |
| Made one buffer of 128 MiB, and never touched it | 2.0 s |

So shredding ends with such buffers, until a marker has been collected. The first version made a buffer and did nothing with it, and in a bundle the files then stayed for about 30 s. The buffer is now passed to a timer, so that no minifier can drop it.
Ending the worker would free the files too, at the price of a new session and of loading every open board again.

## Chromium finishes in the background

The tests first searched the files as soon as the call had resolved. Under a load of 145, 6 of 41 sign-outs still had a table with the secret then, and none had 3 s later. Chromium's log shows that it compacts on other threads.
We found nothing that a page could wait for, so the four tests now wait until the files are clean, and the manual no longer promises that for the moment at which the call resolves.
A model tester then took out the copy and sign-out's deletion, and three of the four tests failed. The scratch databases are enough for the fourth. It also quit the browser straight after the call 18 times, and found the secret in no file.

## Cost

On a heavily loaded machine, one run each, Chromium took 16 s for 300 MB in 100 boards, 41 s for the same in 10,000 boards, and 222 s for 3 GB. Node.js took 2 s, 2 s and 14 s.
A copy that is cut short is [taken up by the next host](bugs/short-visits-never-shred.md).

## What it does not change

Reads of values, which now happen at any time, are committed as soon as they are asked, so that they wait for nothing in the tab.

## What no page can do

IndexedDB has no call or event for the state of its files, and a page cannot read them. So nothing can promise that they are clean when a call resolves, short of keys for each board, whose own files would go just as late.
No test shows the delay for certain either, since Chromium often wins the race. One that searched straight after a sign-out found nothing, and was not kept.
Without room for a second copy, the only database that could be deleted is the one with the device's keys and unsent work.
