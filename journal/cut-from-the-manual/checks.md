# Cut from checks.md

These reasons and details left [the page](../../docs/checks.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## The checks

**Web.** One file of tests for every three cores at a time, longest first.

**Simulated.** The simulator, with both ways of founding a group. It runs in virtual time, so it takes only the processor time that the other lanes leave.

The web tests in `screens.test.ts` follow alone, since they fail on a busy machine.

## Fuzzing

**`to-relay`, `to-device`, `peer`.** A frame, as it is and with its first length put right. It encodes again to the same messages, and further fields change none of them.

**`record`.** A record. No changed signature or receipt verifies.

**`intent`, `mail`.** A member's signed request or key packages. A committer can decide it in a commit that relays accept.

**`epoch-body`, `epoch-welcome`.** A signed part of an epoch. If relays accept it, members and newcomers reach the same roster.

**`board-update`.** A Yjs update. The board can still be encoded and shown. It refuses from its own app only what it would withhold from a document.

`tests/update_sequences.rs` gives a board sequences of well-formed updates that no Yjs document would write, and then reads and empties its document. It also requires one text in every order of arrival.

`tests/running.rs` has one relay or member in the simulator send changed copies of its messages, from the seed `FUZZ_FIRST_SEED` on.

## Hostile messages

In one turn a relay may read and write 64 MiB, and 256 bytes more for each byte that it was just sent.
