// What people did to a shape that a restore had taken off is moved to a version. The array `moved-changes` says so, since
// that deletion is no edit of theirs. The restorer's page remembers those changes, and its Undo brings them back too.

import * as Y from 'yjs';

import { type Run, addItem, deleteItems, itemsIn, overlap, runsIn, setOf } from '../letter-runs';
import { noteCopies } from '../restored';
import type { UndoHistory } from '../undo-history';
import { parseKey } from './made-shapes';
import { shownShapes } from './taken-off';

const notesIn = (doc: Y.Doc) => doc.getArray<unknown>('moved-changes');

const isRun = (value: unknown): value is Run =>
  Array.isArray(value) && value.length === 3 && value.every((number) => Number.isInteger(number));

export function takeOutMoved(doc: Y.Doc, ids: Y.ID[]): void {
  const runs = runsIn(setOf(ids.map(({ client, clock }) => [client, clock, 1])));
  if (runs.length === 0) return;
  doc.transact((transaction) => {
    deleteItems(
      transaction,
      runs.flatMap((run) => itemsIn(transaction, run)),
    );
    notesIn(doc).push(runs);
  });
}

export class MovedChanges {
  private kept: { id: Y.ID; change: unknown[] }[] = [];
  /** The shapes that this user's Undo of a restore has brought back, and that have shown ever since. */
  private readonly returned = new Set<unknown>();

  constructor(
    private readonly doc: Y.Doc,
    private readonly history: UndoHistory,
  ) {
    doc.on('beforeObserverCalls', this.remember);
    history.on('stack-item-popped', ({ stackItem }) => {
      if (!history.isRestore(stackItem)) return;
      doc.transact((transaction) => {
        for (const { parent, parentSub } of runsIn(stackItem.deletions).flatMap((run) =>
          itemsIn(transaction, run),
        ))
          if (parent === doc.getMap('shapes')) this.returned.add(parseKey(parentSub ?? '').id);
      });
      this.settle();
    });
  }

  /** Call it after others' edits too, since a move may have crossed the Undo. */
  settle(): void {
    if (this.returned.size === 0) return;
    const { doc, returned } = this;
    const shown = shownShapes(doc);
    for (const shape of returned) if (!shown.has(shape)) returned.delete(shape);
    const back = this.kept.filter(({ change }) => returned.has(change[0]));
    if (back.length === 0) return;
    this.kept = this.kept.filter(({ change }) => !returned.has(change[0]));
    doc.transact((transaction) => {
      const copies = back.map(({ id, change }) => {
        const redone = Y.createID(doc.clientID, Y.getState(doc.store, doc.clientID));
        // In its old place, so that whatever has come after it still wins.
        // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- Yjs's contents do not extend that class.
        addItem(transaction, doc.clientID, Y.getItemCleanStart(transaction, id), new Y.ContentAny([change]));
        return { id, length: 1, redone, content: Y.getItem(doc.store, redone).content };
      });
      noteCopies(doc, copies);
    });
  }

  destroy(): void {
    this.doc.off('beforeObserverCalls', this.remember);
  }

  private readonly remember = (transaction: Y.Transaction) => {
    const [{ doc, history }, types] = [this, transaction.changed as Map<unknown, unknown>];
    if (!types.has(notesIn(doc))) return;
    if (![...history.undoStack, ...history.redoStack].some((step) => history.isRestore(step))) return;
    const moved = runsIn(setOf(notesIn(doc).toArray().filter(isRun)));
    const runs = runsIn(transaction.deleteSet).flatMap((run) =>
      moved.map((one) => overlap(run, one)).filter(isRun),
    );
    for (const { id, parent, content } of runs.flatMap((run) => itemsIn(transaction, run)))
      for (const [at, change] of (content.getContent() as unknown[]).entries())
        if (parent === doc.getArray('changes') && Array.isArray(change))
          this.kept.push({ id: Y.createID(id.client, id.clock + at), change });
  };
}
