# Which of a removed writer's last edits count

## The problem

Three wishes pull apart. A saved edit must reach everyone, even one saved by two relays cut off from the majority
that removed its author. One relay must not be able to keep a removed device writing. And all members, newcomers
too, must end with one board.

## Options

Argued through; only the last was built.

1. **Relays refuse a removed writer, and devices trust them.** One lying relay then keeps the device writing.
2. **Keep receipts as proof.** Every relay must store the latest receipt per log, signer and epoch, and serve it for
   ever. That is a second replicated store with its own repair.
3. **One fence is enough.** A relay signs its heads when it learns of the removal. A liar just signs late.
4. **Two fences.** The same, but a record counts only under the fences of two relays.

We chose 4. A fence is an ordinary record in the board's log, so it needs no storage, repair or delivery of its own,
and it costs nothing until someone is removed. Two receipts mean that two relays held the record before they knew
of the removal, so both of their fences cover it.

## The gaps, and what closes them

- One of the two signers may lie or lose its disk before it writes its fence. The author keeps its receipts until it
  has a third, and on removal hands them in as a `Proof`. For an author that is gone as well there are
  [pledges](pledges.md).
- Another member may have built on an edit that does not count. We first wanted a signed dependency list in every
  record. But a Yjs update already names what it builds on, so a device merges a doubtful record exactly when a
  counting one cannot be applied without it.
- A writer that had already merged a doubtful edit publishes it again as its own. Yjs ignores the repeat.

## A wrong first rule

We first tested a record against the first removal after its epoch. A device that is removed and added again gets
receipts for its old records, since it can write now, and those would have been saved without counting. The rule
uses the author's last loss of the right instead.

## Evidence must be as widely held as what it proves

Seed 92042 at 1d0d630: a liar showed its fence to its own devices only. With one honest fence that made two, for them.

Handing such fences in was the first idea. It fails if the device is destroyed between merging and handing in, after
another has built on the edit, and it needs a rule for who may submit a relay's record. We chose to admit a fence, proof
or pledge only once the cursor has confirmed its place with three witnesses. Until then it is hearsay, in memory only,
which is right because the stored cursor is the confirmed one. The price is one early round of witnesses on each device
that has a record in doubt, and that a minority of relays can deliver no late edit of a removed writer.

## Boards that differed with no liar

Hearsay made devices give up on doubtful records more often, and 3 of the next 4,000 seeds ended with a member short of
an edit, one of them with no liar. We suspected the naming of branches. A dump of the waiting records showed an older bug.

An edit that is sent twice lies at two places, and fences may cover only the second. A device that had merged the first
dropped the second as a repeat. After the removal it took the first back, and had then no copy that counts, so the rest
of that stream waited for ever, on that device alone. If every writer was in that state they confirmed a snapshot of it.
A run on real machines showed just that: only the final newcomer lacked four saved edits of a removed guest, after all
clients had sat at one cut-off relay. `tests/edits/guests.rs` gives the same symptom on the first release.

Rebuilding the board on every take-back would have been simplest, but resets the app's document in a common race.
Instead repeats stay among the waiting records for as long as the merged copy is kept.

This and a fence that a relay showed and then lost in a power cut are the two causes that we know for the lab's one
`same_board` finding. No history of that run exists, so neither is proven. Moving a shard is not a third: it is a
lost disk to the protocol, and pledges and confirmation treat it as one.

## An edit sent both alone and merged

In seed 94214 a viewer took the merged record to supply a missing dependency and the writer the small one, and only writers republish what they take.
Choosing the record that ends first is not enough, since the small one may arrive later, and having writers republish every
overlapping record would let a removed device keep writing. So a viewer also keeps such a record in doubt, and rebuilds its
board once another edit or epoch arrives, or after a restart (`tests/edits/overlaps.rs`).
