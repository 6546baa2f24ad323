# An operator who lost a machine signed two maps as one version

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** The ledger was on the lost machine, and the other machine's file was old. `replace-node` signed version 2 again. Running nodes ignored it, the new node never voted, and nothing said why.

**Cause.** Nodes write only `federation.learned.toml`, which the commands did not read. Merging skipped a map of the same version without comparing it.

**Fix.** The commands first take up the learned files on their machine. `merge` fails on two maps of one version, and a node logs them.

**Test.** `a_lost_ledger_does_not_lead_to_two_maps_of_one_version_unnoticed`.

On a machine with neither the ledger nor a node's folder, the second map can still be signed. Failing `Charter::merge` itself would have stopped nodes from starting, and from learning other relays' news.
