# Everything stored is a record in a topic

## The problem

Relays hold five kinds of thing that must reach all five and survive a wiped disk: edits, intents, attachment and
snapshot chunks, key packages, and invitations. Each needs a durable acknowledgement, copying, repair, and paging.

## Options

These were weighed on paper; only the chosen one was built.

1. **A mechanism for each.** Best fit (a key package could be deleted when spent), but five copies of the hardest
   code, and the faults of such systems live in that code.
2. **Logs named by their author's stream.** No origin, no incarnation, no relay that tells two stories, and retries
   merge by themselves. But a cursor has an entry for every session of every device, so thousands for a large board,
   and it must be loaded whenever the board wakes and sent whenever anyone opens it.
3. **Logs named by the relay that took the record.** A cursor has about five entries. Retries leave duplicates, which
   devices drop by (author, stream, sequence).

We chose 3, for all five kinds. A topic's access rule is the only thing that differs between them.

## What it costs

- A crash starts a new log in each topic that the node writes afterwards, and finished logs are never folded away.
  A clean stop continues the old log. A board written through 100 crashes has a cursor of about 5 KB.
- Key packages cannot be claimed. A one-time package may be used twice, and devices keep the private half for that.
- A mailbox is never trimmed. It is capped at 200,000 records.

## A relay that tells two stories

A lying origin can give two relays different records at one position, and both sign receipts, so both are saved.
We first planned to re-append the other story to the honest relay's own log. That changes positions and hashes,
which fences rely on. Instead the chain hash leaves out the log's name, and a relay keeps a differing version as a
*branch*, which spreads like any other log.

Our first guess named a branch after the peer that told it. A scripted test with one lie passed. In the simulator, 13 of
200 seeds never came to rest: relays that had met the stories in another order gave them other names, so honest relays
took each other's branches for new lies, up to the cap of 256, and then pulled from each other for ever. One flipped bit
in one batch was enough.

Now, wherever a branch is involved, logs are matched by hash: a run is held if any log of its origin contains its end, and
extends the log whose head lies on it. That left 9 of 200. A liar that spoils each answer differently still made a branch
for every pull, and relays that reached the cap held different sets. So a pulled run that contradicts its teller's own
head is dropped, and the cap is gone, since a relay can start any number of ordinary logs anyway. That left 1 of 300,
which was slow rather than stuck.

Two limits remain. A branch is stored from position zero, so a fork told after the log was trimmed cannot be copied.
And a liar that forges its heads to match can add logs to a topic without end. Signing each log's head would stop a
third party from doing so, at the price of a signature check for each batch.

Comparing hashes at an older position needs a disk read, which the routine comparison of heads cannot afford. So only
the relay with the shorter story notices at first. Its new branch is the signal for the others to look closely.
