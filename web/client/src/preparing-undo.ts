// When Yjs's undo brings back a nested type, it places each item by the copies of its neighbours, and it often finds the
// wrong ones. Words then change places, stay away, or go with another step. This prepares the items so that it does not.

import * as Y from 'yjs';

/** For the start of any transaction. It changes no content, and nothing that an update carries. */
export function prepareUndo(transaction: Y.Transaction): void {
  const history: unknown = transaction.origin;
  if (!(history instanceof Y.UndoManager) || !(history.undoing || history.redoing)) return;
  const step = (history.undoing ? history.undoStack : history.redoStack).at(-1);
  if (!step) return;
  forNestedItems(transaction, step.insertions, (item) => splitLikeCopies(transaction, item));
  const types = new Set<Y.AbstractType<unknown>>();
  forNestedItems(transaction, step.deletions, (item) => types.add(parentOf(item)));
  const outdated: Y.Item[] = [];
  for (const type of types)
    for (let item = type._item?.deleted ? type._start : null; item; item = item.right) {
      const copies = splitLikeCopies(transaction, item);
      const isInStep = [step.insertions, step.deletions].some((ids) => Y.isDeleted(ids, item.id));
      // Yjs would stop at the first copy in the right type, although that may have been deleted and copied again.
      if (copies[0]?.parent !== type) item.redone = copies.at(-1)?.id ?? item.redone;
      else if (!isInStep) outdated.push(item);
    }
  hideCopiesOf(transaction.doc, outdated);
}

const parentOf = ({ parent }: Y.Item) => parent as Y.AbstractType<unknown>;

/** Visits those that lie in the sequence of a nested type, with any piece that a visit splits off. */
function forNestedItems(
  transaction: Y.Transaction,
  ids: Y.Transaction['deleteSet'],
  visit: (item: Y.Item) => void,
): void {
  Y.iterateDeletedStructs(transaction, ids, (struct) => {
    if (struct instanceof Y.Item && struct.parentSub === null && parentOf(struct)._item) visit(struct);
  });
}

/**
 * Yjs takes the item at which a copy begins for all of it, although that may have been split or joined since. Returns
 * the copy, the copy of that, and so on.
 */
function splitLikeCopies(transaction: Y.Transaction, item: Y.Item): Y.Item[] {
  const chain = [item];
  for (const { redone } of chain) {
    const copy: unknown = redone && Y.getItemCleanStart(transaction, redone);
    if (copy instanceof Y.Item) chain.push(copy);
  }
  const shortest = Math.min(...chain.map(({ length }) => length));
  for (const { id, length } of chain)
    if (length > shortest) Y.getItemCleanStart(transaction, Y.createID(id.client, id.clock + shortest));
  return chain.slice(1);
}

/** An item whose copy is in the same type says nothing of where that now lies, so Yjs must pass it by for this step. */
function hideCopiesOf(doc: Y.Doc, items: Y.Item[]): void {
  // An Undo inside an observer ends only after Yjs has joined items, which it would do with these.
  if (items.length === 0 || doc._transactionCleanups.length > 1) return;
  const hidden = items.map((item) => [item, item.redone] as const);
  for (const item of items) item.redone = null;
  doc.once('beforeObserverCalls', () => {
    for (const [item, redone] of hidden) item.redone = redone;
  });
}
