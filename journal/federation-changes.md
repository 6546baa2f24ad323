# Changing the federation without a master

## Problem

Operators add nodes often and alone. Keys change rarely, and no single operator may decide that. Devices hold a file from the day that their app was built.

## Options

| | Verdict |
|---|---|
| One file, signed by a majority at each change | Adding a node would need two other operators. |
| Order changes with Paxos, as a special group | Relays would have to be proposers, and a change of acceptors would depend on the acceptors being changed. |
| **A signed map for each seat, and a chain of endorsed amendments for keys** | Chosen. Copies merge seat by seat, so any node or device can pass them on, and one function, `Charter::merge`, checks them for all. |

The chain could fork if two majorities endorsed different amendments. They share an operator, whose command keeps a ledger and refuses the second. That protects against mistakes, not against
a lying operator whom two pairs of honest ones endorse separately. Holders of the two branches then refuse each other's files, and say so.

TLS uses the operator's key as a raw public key. Self-signed certificates would have needed an X.509 parser on every device only to get the same 32 bytes back.

## Two traps

As first written, a node that learned of its own new key restarted at once. Its peers might not have fetched the amendment yet, and would refuse the only node that could tell them.
It now stays two seconds on its old trunks. Its siblings had the opposite problem: every peer that knew of the change refused their old key, so nobody told them.
A retired key now passes the handshake and is sent the charter and nothing else. A test gives the amended file to one node alone, with one sibling running and one stopped.

Sharing all shards out evenly on `add-node` would make nearly every node of the relay gain shards and recover at the same time. It halves the largest owner, so only the new node recovers.

## A move is a loss

A new owner recovers from the other relays, as after a wipe, which keeps one mechanism for both. The price is that operators are not quite independent: if three of them add a node
for the same shards before any has caught up, those shards have too few copies to recover. Running `add-node` for all five and then starting the nodes is an easy mistake, so the commands
first ask the giving node whether its four peers are whole. That leaves a race between operators who sign within the same seconds. A handover from the old owner to the new would remove it, and is not built.

With 16 editors on loopback and a debug build, the longest wait for "saved" was 0.55 s while a relay grew from two nodes to four and all twelve nodes restarted in turn,
0.67 s while nodes were drained and replaced, and under 0.3 s for a key rotation or an operator's replacement (three runs each).
