// Yjs undoes a deletion by typing the words again, so two people who delete the same words and both undo have them
// twice. Each Undo therefore notes what it copied, and every editor deletes all copies of a letter but one.

import * as Y from 'yjs';

type Copy = [client: number, clock: number, length: number, copyClient: number, copyClock: number];

const copiesIn = (doc: Y.Doc) => doc.getArray<unknown>('restored');

export function noteRestoredWords(history: Y.UndoManager): void {
  const { doc } = history;
  history.on('stack-item-popped', ({ stackItem }) =>
    doc.transact((transaction) => {
      const copies: Copy[] = [];
      Y.iterateDeletedStructs(transaction, stackItem.deletions, (item) => {
        if (isWords(item) && item.redone)
          copies.push([item.id.client, item.id.clock, item.length, item.redone.client, item.redone.clock]);
      });
      if (copies.length > 0) copiesIn(doc).push(copies);
    }),
  );
}

/** For a member who may write. Returns a way to stop. */
export function dropDoubledWords(doc: Y.Doc): () => void {
  // An edit made inside an observer would count as part of the transaction that is observed.
  const dropSoon = () => queueMicrotask(() => drop(doc));
  copiesIn(doc).observe(dropSoon);
  drop(doc);
  return () => copiesIn(doc).unobserve(dropSoon);
}

function drop(doc: Y.Doc): void {
  const isCopy = (value: unknown): value is Copy => {
    const isWhole =
      Array.isArray(value) && value.length === 5 && value.every((n) => Number.isInteger(n) && n >= 0);
    const [, , length, client, clock] = isWhole ? (value as Copy) : [0, 0, 0, 0, 0];
    return length > 0 && clock + length <= Y.getState(doc.store, client);
  };
  // All rank the copies alike. The longest wins, since a copy sits where its first letter was.
  const ranked = copiesIn(doc)
    .toArray()
    .filter(isCopy)
    .sort((a, b) => b[2] - a[2]);
  const doubled = Y.createDeleteSet();
  ranked.forEach(([client, clock, length, copyClient, copyClock], rank) => {
    for (let above = 0; above < rank; above++) {
      const better = ranked[above] as Copy;
      const [from, to] = [Math.max(clock, better[1]), Math.min(clock + length, better[1] + better[2])];
      if (better[0] !== client || from >= to) continue;
      const ranges = doubled.clients.get(copyClient) ?? [];
      // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- Yjs does not export that class.
      doubled.clients.set(copyClient, [...ranges, { clock: copyClock + from - clock, len: to - from }]);
    }
  });
  if (doubled.clients.size === 0) return;
  doc.transact((transaction) =>
    Y.iterateDeletedStructs(transaction, doubled, (item) => {
      if (!isWords(item) || item.deleted || !(item.parent instanceof Y.Text)) return;
      item.parent.delete(indexOfLetter(doc, item.id), item.length);
    }),
  );
}

/** Where a letter is in its text, or where it was. With `side` -1, the place after it. */
export function indexOfLetter(doc: Y.Doc, letter: Y.ID, side = 0): number {
  const position = new Y.RelativePosition(null, null, letter, side);
  return Y.createAbsolutePositionFromRelativePosition(position, doc, false)?.index ?? 0;
}

const isWords = (item: Y.Item | Y.GC): item is Y.Item =>
  item instanceof Y.Item && item.content instanceof Y.ContentString;
