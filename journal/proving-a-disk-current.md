# Proving that a disk is current

## Problem

An old copy of a disk looks healthy, and an acceptor that has forgotten a vote can fork a group. Recovery from peers is always safe, but needs three of the other four.
If every restart used it, one crash while another relay is down for a day and a third is slow would stop all membership changes.

## Options

| | Verdict |
|---|---|
| Trust any disk that opens | Forks after a restore from backup. |
| Always recover from peers | Safe, but three live relays could not commit after one of them restarts. |
| A "clean shutdown" mark on the disk | A backup taken while the node is stopped has the mark too, and a crash has none. |
| A second counter on another disk | Costs a second sync, and a machine image restores both. |
| **A counter in tmpfs** | Chosen. One 16-byte write for each sync, before the core hears of the sync. No backup includes it, and a reboot clears it. |

## Details that turned out to matter

- **A counter alone is not enough.** A copy can hold commits that the original then lost unsynced, and so be "ahead" of a later history. Each run therefore has a random id, on the disk and in the proof.
  A run that crashes before its first proof would then look like an old copy, and five such crashes at once would stop the federation for good. So a run's row also names the proof that it continues.
- **The first-boot marker is consumed at the first sync,** not at start-up, for the same reason. A marker that returns with a restored folder is ignored if a proof or a store exists.
- **The proof is named after the node, not its folder,** so a copied folder meets the same proof.
- **The folder must be a tmpfs.** On a real disk the proof would be restored along with the store. The first test harness made this mistake.
- **Shards can leave and come back** while a node is down, and its range then looks unchanged. Each map entry carries the version in which the node last gained shards.

A snapshot of a running virtual machine restores memory too, and defeats all of this. The operator's guide forbids it.

## After an I/O error

Reading the code showed a hole. When a sync fails, Linux marks the pages clean and reports the error once. The unit restarts the node two seconds later,
replay reads the failed frame from the cache, its own sync succeeds without writing anything, and the counter says that the disk is current.
The node then builds on a frame that the disk may lack. The same holds for a flush of the table, after which the log is written over.

| Option | Verdict |
|---|---|
| Do not restart after an I/O error | An operator restarts it by hand, to the same effect. |
| Delete the proof | The next start is *unproven*, which is right. But an operator who sees a disk error may well restore a backup, and only the proof shows that copy to be old. |
| Count the disk as lost | Five nodes whose disks fill on one night could never recover, since lost nodes do not help each other. |
| Drop the page cache at every start | Right, and needs no mark. But every restart would serve its storm of readers from a cold table. |
| **Mark the proof, and drop the cache only then** | Chosen. The start is the same as after a power loss, which the simulator already plays. An old copy is still noticed. |

An error while the store opens sets the mark too, because that sync is the one that learns of a write that failed after its process was killed.
`failing_disks.rs` makes `fdatasync` fail in all five real nodes. It cannot make the kernel lose a page, so the eviction itself rests on `posix_fadvise`'s documentation.
