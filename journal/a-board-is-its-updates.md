# A board is its updates

## The problem

Snapshots, stored copies and exports were written by a library's document: `yrs` natively, and a second Yjs in the browser's worker.
So whatever that library rejected, rounded, collected or tidied became the truth. An attribute of `1e19` was saved, skipped by native
members, and gone for everyone after their snapshot. The simulator never mixes the two libraries. The differential test
(`web/tests/differential.test.ts`) does, and at 83570da it failed 7 of 8 histories.

## Options

Only the last was built. The others are argued.

| Option | Against it |
|---|---|
| Mend each library's faults one by one | The next release of either brings new ones, and a document that collects cannot keep history. |
| `Y.mergeUpdates` and its twin in `yrs` | Both decode values and encode them again, and neither drops deleted content. |
| A merge of our own that copies content verbatim (`device/src/document/`) | We must work out what Yjs deletes by itself. |

## What the merge has to know

Updates do not list all deletions. Yjs deletes the loser of two concurrent values under one key, and whatever is inserted into a
deleted type, and publishes neither. Without them a board on which two people drag one shape would keep every losing value. It needs no
text ordering, though: a key's values form a tree by their left neighbours, and the winner is found by following the highest client.
In 2,000 random histories the result equals what `yrs` deletes, is never larger than its encoding, and has the same bytes in any order.

## Comparing by hash

A hash of the bytes would have stopped trimming on every existing board, since each device holds a copy that its own library spelt.
We weighed marking which ids are such copies and exempting them. But two devices' marks can cross, and then neither confirms the other.
So the hash covers values and not their spelling. The price is that a confirmer misses a change of key order, of a number's kind, or
of the digits after about the seventh in an attribute.

A confirmer that holds deletions or history which the snapshot lacks publishes them and declines. Otherwise the tidying that old workers
stored and never sent would keep two writers apart for good. No end-to-end test covers that step.

## History

The mark that a board keeps history follows an update's deletions, where both libraries have stopped reading. So it passes through
outboxes, journals and snapshots with no new format. An item in a reserved root would have shown in apps' documents. The mark lists what
was deleted until then, so that a device which has not yet dropped that does not make it permanent. A device folds its journal only when
it has caught up, since the mark may be in a log that it has yet to read.

## Tidying

Yjs deletes formats that look redundant after a remote change, and what it picks depends on the order of arrival. Publishing that works
for editors but not for viewers, and makes reading an edit. The provider turns it off for what it merges, by a flag that Yjs does not document.
The cost is that redundant marks from concurrent formatting stay.

## Wrong guesses

- We expected to encode a mended copy for `yrs`. Its decoder is a trait, so a wrapper mends while it reads.
- We took `yrs` to handle an edit inside a surrogate pair, since it replaces both halves as Yjs does. But the halves take six bytes where
  the pair took four, and it keeps the text's old length. The 43rd random history panicked on that. UTF-16 offsets would break every SDK
  user's indices, so such an edit now refills the document from the merged state. It took two more failing histories to see that a
  repeated update brings the pair back whole.
- `yrs` merges past a gap in a client's clock, so snapshots of 0.3 can have gaps for good. A gap alone therefore does not stop snapshots.
