# Attachments in object storage

## The problem

A group may store 10 GiB, nearly all of it attachments, and each relay kept that on the disk with its write-ahead log. Block storage costs about five times as much as object storage, and a move copied every byte.
The core reads its store synchronously, and treats a blob as a log like any other: receipts, witnesses, repair and a liar's branches all compare hashes at any position.

## Options

Only the last was built. The others were rejected on paper.

| Design | Why not |
|---|---|
| Heap files in the bucket, below the store | A read would block the main thread for a request's time. A heap file mixes groups, so a move or an erasure would rewrite objects. |
| A blob store beside the logs, with one object for each blob | Relays cannot tell when a blob is whole, or which of a liar's chunks are true, since the proofs are sealed. Repair, receipts and witnesses would each need a second form. |
| Signing only after the bucket has confirmed | Chunks share batches with edits, so a slow bucket would delay those. |
| One object for each chunk | 32 times the requests. At $5 a million, writing a terabyte would cost $80 and not $2.50. |
| **Logs stay logs, and rows of digests replace their oldest records** | Chosen. Only three places had to learn of it: the hash at a position, a device's page and a peer's pull. |

The digests do four jobs. They give the hash at any position, check an object that is read, check what a peer supplies for a repair, and are all that an heir needs.
Naming an object by its start and the log's hash after it makes every upload repeatable, so a crash needs no log of intentions.

## Details that mattered

- **A failing bucket must not move devices.** A device that is refused with `Later` four times begins to leave its relay, which disturbs its edits. So the relay asks its peers itself, by the same pulls as a repair, and meanwhile answers `TooFast`.
- **An heir also hears of every blob from four other relays,** and would copy from whichever listed first. It leaves their blobs alone while a keeper is calling, and for ten seconds after a new map.
- **An empty answer to a pull brings the same pull again at once.** So a pull that has only cold blobs waits up to a second. An urgent one never does, since edits may be behind it.
- **Strays need three guards.** A node that has missed a move sees its heir's objects as strays. It must have caught up with all peers, have been answered by two since the listing, and the object must be an hour old.
- **The inventory first waited for repair to end.** A node with a full disk never gets there, and that is the node whose operator adds a bucket. Only deleting waits now.
- **A folder that was away at a restart was made again,** in the volume's place, which a test with real processes found. A node makes it only if it has no object and none due.

## Credentials

Read in the source of `object_store` 0.14.3: only `from_env` and the registry read the environment, and `build` takes a given provider before any of its own, the last of which asks the metadata service.
The node always gives one. A file without credentials is refused on loading, and the fallback was never run. The library's HTTP client follows redirects and the environment's proxies, so the node supplies its own.

## Not built

- The cache is in memory. One on the disk would have to share the reserve for votes, and the erasure.
- Other cold reads still happen on the main thread, and so does the read of 2 MiB for an upload. The index's cache can now be set.
- A node that has lost its disk copies blobs that its bucket still has. The names in a listing, with digests from a peer, would spare that.
