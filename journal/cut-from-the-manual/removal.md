# Cut from removal.md

These reasons and details left [the page](../../docs/removal.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Enforcing a removal

  While a commit has waited over half a second for a relay, records carry that epoch's number, and its proposal is enough.

## The remover's own work

While work waits, the device asks those cells for witnesses every 2 s. It gives up after three tries through two relays, which takes about 10 s, or after 15 through one.

A revocation takes the groups with waiting work first.

Finding that out takes about 10 s, or longer through a single relay. The wait resumes when a majority answers.

A replacement of the recovery key holds work back only once relays have confirmed it, since that can take more than three of them.

## A second opinion

  Without one it dials, unless there is a sign of load: a busy or slow relay, a refusal, or a full line.

An edit without receipts on one holds back the others, and one answer frees them all.

If none comes in 2.5 s, or 15 s behind a full line, the device dials after all.

A relay whose word of an epoch comes to nothing is not believed for ten minutes.

## A removed writer's last edits

A relay fences a group's first board and publishes all pledges at once. It fences a further board only if one of that board's authors has lost the right, and does so before the board's heads next move or are given to a reader.
A board with over 64 authors counts as written by everyone, and so does one that the relay has from a snapshot. A *sweep* fences the boards that nobody touches, at up to 3,200 a second on each node, and resumes after a restart.
The removal is in force without waiting for the sweep. A peer that repairs does wait for it, and an heir raises the fences that its keeper owed.

A device must match two of them by their hashes.

A node that may have lost data copies its peers' pledges.

Its author has been a writer again, and has continued the stream or used its number twice. It is then judged as if it had been sealed during that later time.

## Which of its own edits count

A relay searches 16 MiB or 100,000 records for one answer, and returns about 2 MiB of the device's own. If the logs are longer, the device asks for further pages, which may hold two million digests in all.
Edits that the first page does not prove are called refused and possibly saved until the last has come.

**A count from a snapshot's *tally*, which lists how many edits of each stream the snapshot has merged.** The count leads to the tally's Merkle root, and two relays have endorsed the notice that has that root.

The device calls those edits saved, and the rest refused. If it hears of its removal in the middle of a session, it refuses its unsaved edits at once, asks afterwards, and reports as saved those that count.
