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
  has a third, and on removal hands them in as a `Proof`. If the author is gone for good as well, the edit can be
  lost. That takes three failures within one round trip, and the guarantees page says so.
- Another member may have built on an edit that does not count. We first wanted a signed dependency list in every
  record. But a Yjs update already names what it builds on, so a device merges a doubtful record exactly when a
  counting one cannot be applied without it.
- A writer that had already merged a doubtful edit publishes it again as its own. Yjs ignores the repeat.

## A wrong first rule

We first tested a record against the first removal after its epoch. A device that is removed and added again gets
receipts for its old records, since it can write now, and those would have been saved without counting. The rule
uses the author's last loss of the right instead.
