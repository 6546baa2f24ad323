# Asking the relays for the newest federation

## Problem

Nodes never write an operator's file, so it ages. `amend` on an old file [took a relay's map back](bugs/rotation-takes-the-map-back.md), or [applied an overtaken list of token keys](bugs/commands-that-passed-in-vain.md) and exited with 0. A file whose nodes had all been replaced reached nobody, although the relay had a lasting name.

## Options

The first and the last were built.

| Option | Outcome |
|---|---|
| Nodes sign their newer map with the new key. | It was undone, since versions under two keys cannot be compared. |
| The operator signs each map with both keys while a proposal is open. | The second signature has no place in a file that 0.6 reads, so the new machine, which matters most, would lack it. |
| `amend` takes `--keys` and calls its own nodes. | Commands that follow the manual of 0.6 would stop working, and a lasting name has no port for such calls. |
| Calls without a key on the trunks' port | Strangers would get past a handshake that only relays pass today. |
| **The devices' port serves the file.** | Chosen. It is open anyway, and the lasting name leads to it. |

A federation file proves its own history, so the command merges whatever it gets, and a liar can only keep silent. Two relays must be reached for that reason.
The path names the hash of the founding keys, so only the holder of an earlier file can ask. The answer is made when the federation changes, and costs the main thread nothing for each request.

`status --all --wait` no longer waits for a node that has a newer key, since no wait mends that.

## A relay that is replaced under its own name

Its nodes exit only because they lack the new key. If the operator gives them that key, nothing in the federation tells the change from a rotation, except that the map's version may go back.
Exiting on that sign would stop a whole relay whose operator had signed a map just as its rotation passed. So such a node goes on, unless [that map has its number at another address](bugs/replaced-node-gets-the-new-key.md). One that the new map lacks exits after its handover.
It no longer offers the votes that it keeps, because the new map's tenures cannot show who has voted since. That was found by reading, and has no test.

## Tests

`commands_find_todays_nodes_from_a_file_whose_nodes_are_all_gone`, and those of the two bugs.
