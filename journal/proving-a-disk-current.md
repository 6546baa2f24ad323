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
