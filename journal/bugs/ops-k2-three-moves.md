# Three moves at once left a shard that never voted again

**Found by** a model tester of 6dba9c2, who tested the operators' tools. The manual already warned of it.

**How it showed.** Three operators each ran `replace-node --ask` on a working copy of the federation file. All three checks passed, the old nodes stopped, and none of the new ones ever voted.

**Cause.** A move was a loss. The old owner stopped at once, and the new one recovered from three other relays, of which only two were left. The check reserved nothing, so it raced.

**Fix.** The old owner becomes the shards' keeper (`epochs/custody.rs`). It offers them at every tick (`owner/handover.rs`), even after its map has dropped it. The heir pulls its records and copies its votes (`epochs/inheriting.rs`). That makes the heir's disk *intact*, exactly as a rebooted one is, and the ordinary recovery does the rest. The heir releases the keeper when it is whole and has the records on disk.

**Test.** `membership/moves.rs` in the simulator: three, four and five movers with trimmed epochs, and reboots throughout. Each ended in "cannot vote" or a lost saved edit before the fix. `end_to_end/moves.rs` does it with processes, and `moving_seeds.rs` beside restarts and a lost disk. Two planted bugs, `heir-skips-the-votes` and `heir-trusts-an-outdated-keeper`, each fork a group in a script.

## Designs that lost

These were reasoned through and not built.

| Design | Why not |
|---|---|
| Operators reserve the shard at their peers before a move | It is another consensus, and `--unchecked` or a crash would leave a reservation behind. The copy would still be thrown away. |
| The keeper answers other relays' recoveries itself | A reporter must name the asker's new incarnation in all its later votes. The keeper would record it, but the heir would cast those votes. |
| The heir carries on the keeper's incarnation, and votes at once | An heir that is wiped after voting would take the same copy again and vote without its memory. Recovery costs one round trip and needs no new proof. |
| The map lists keepers | The heir would know whom to wait for. But the map is signed, and stored by every device, and ending a move would need a second signature from the operator. |
| The old node leaves once the other four relays have all that it had | Safe against races, and scripts that wait for it would go on working. But the relay is then without a copy, which uses up the one tolerated fault. |

## Traps

- **A keeper can be out of date.** The heir may have recovered without it, voted and been wiped. So the heir first hears three relays, and refuses votes that are older than a life of its own that it cannot remember. Its first guess at an incarnation goes out before it reads the keeper's ledger, since a higher one would erase that evidence at its peers.
- **A third node may have voted in between.** Its announcement can be erased in the same way, so the maps decide: the heir must have gained the shards in the map after the keeper's last.
- **A keeper can hear of its heir before it hears of the map.** Any later incarnation of its relay used to make a node call its whole disk old. Seeds 1159 and 1554 of the first 3,600 so ended with three relays that had no votes to give. Another *node's* announcement now sets aside only the shards that it names, and they are handed on if that node turns out to be their heir. The script is `keepers_that_hear_of_their_heirs_before_the_map_still_hand_over_their_votes`.
- **Skipping to a checkpoint needs two relays' word.** With five movers each heir has only its keeper's, so its own relay's word is enough.
- **The keeper's feed must not be pruned** under an heir's long listing, or that starts again for ever. Heirs count as followers.

## Checks

After that last trap was mended, the moving seeds 4000..7000 passed, as did the ordinary seeds 910000..911200.
Release 0.4.0 was also stopped for real in three ways: three replacements, three added nodes, and a setting changed and changed back. After an upgrade each was still stopped, and the manual's way back had every node voting in under two seconds, with the board whole.

## Cost

A replaced node runs until its heir has started, so a script that waits for it to exit first must change, and the two cannot share an address. The wire has four new messages. The store has one new row. The heir makes one more pass over the groups' fingerprints.
Replacing an *operator* still has no handover, since the old one may be the reason for it.

## Scripts that wait for the old node first

Three testers' scripts wait for the replaced node to exit before they start its heir, and now wait for ever. That order worked under 0.4.0, but is not in its manual. That went from putting the file in place straight to starting the new node, and said of `replace-node` only that it works "whether or not the old one still runs".
It did say that a *drained* node stops by itself, and that still holds, since its heir is running. One of the scripts also asks that a move keep the relay's copy until the new node has it, which is what the wait is. No safe way to let them finish was found:

| Design | Why not |
|---|---|
| The keeper exits after a while, once the other four relays hold all that it has | This is the last row of the table above. It would do for one mover. Of three, none could go, since each needs the other two. |
| The keeper leaves its votes and records with two relays that are not moving | Three movers could then go, but one lost disk would stop their shards for good. |
| The process exits, and leaves a detached one as the keeper | systemd and containers end that one too, and exit code 0 tells the operator that the machine may go. |

So `replace-node` and the keeper's log now say what the node is waiting for. An operator who stops the old node by hand finishes too, as after a lost disk.
