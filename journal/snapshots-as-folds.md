# A snapshot is a fold of the logs

## The problem

A snapshot was a copy of its author's live board, with the edits that it had yet to send. Its notice therefore waited behind those edits, and so did a confirmation.
A writer with more unsaved content than a group's quota could confirm nothing, and the group never freed anything. The confirmer replayed the snapshot, added its own later edits,
and waited for a moment at which both boards stood at the same heads. Nobody could compute a snapshot again later, which undoing a wrong one needs.

## The design

A fold takes the snapshots that the relay offers, heads that three relays hold, and an epoch. It reads the records in between into a replica of its own. The confirmer does the same, and compares bytes.
These things could have made two devices differ:

| What | How it is ruled out |
|---|---|
| A removal that one device knows of | The notice names an epoch, and rights are judged as of that. A confirmer that knows of a later removal among the authors proposes a new snapshot instead, or one writer could count a removed writer's late edit by naming an old epoch. |
| Evidence in later records | Only covered records are read, and a removed writer's record is judged after the last of them. |
| Which of two copies came first | Every copy that counts is merged, and the updates are sorted by their bytes. |
| The order of streams, fences and places | They are sorted. |
| The order of released blobs | It is the one part that is not compared, since it depends on how many snapshots came before. |
| The platform and the release | The state is merged by the core's own code, and not by a Yjs library. `document/folds.txt` pins it for native code and for WebAssembly. |

## Options

- **Compare by a digest that ignores spelling,** as before. Both sides now start from the same bytes, so exact bytes work, and an author can no longer change a number's last digits.
- **Start only from the bases that the notice names.** They may be gone, or hidden from a newcomer. The confirmer takes any offered snapshot under the covered heads. If the result then differs, it proposes its own and accuses nobody.
- **A reader with its own subscription and witnesses.** It would repeat the handling of renamed logs and liars. The fold uses the board's cursor for that, so a closed board is still followed in the background.
- **Keep notices in the outbox, in a second lane.** A refusal names only a topic, so a refused edit would have blocked them all the same. They have a request of their own, and no receipts.
- **Keep the last snapshot and the recent records on the device.** It would spare most of the downloads [measured here](renewing-snapshots.md), for twice the storage. It is not built.

## What went wrong on the way

- A proposal was signed again after a restart, with another stream id. Relays took the two records of a sole writer for a confirmation and trimmed, and no reader accepted the snapshot. The short-visits script showed it.
  Relays now need one record to be a confirmation.
- A full group asked for a snapshot every 30 s for ever, since the notices of two racing writers looked like edits. A fold that meets only notices now proposes nothing.
  That first kept a full group full, because only a further trim frees a large snapshot that was proposed too late. So such a proposal counts as news.
- A page that a replaced fold had asked for made the next fold pause for 2 s. A rebuild of the board dropped the running fold. Both showed only once an add waited for a snapshot.

## What it deleted, and what it costs

The audit went, with its replay of own edits, the comparison of boards and of evidence, the replacement of stale checks, and the outbox's special cases for notices. The fold and its driver are longer than those were.
The author now downloads the last snapshot and the records since. A confirmer downloads both, and the new snapshot. A sole writer confirms its own result without a second fold.

`MakeRoom` stays. A snapshot no longer needs it, but a deletion or removal that waits behind refused edits still does. The relay now promises room only to a backlog that deletes or removes something.
